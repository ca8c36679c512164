add_subdirectory(core)
add_subdirectory(runtime)
add_subdirectory(bindings)
add_subdirectory(conformance)
