tandemkv_add_test(archive DEPENDS tandemkv_archive tandemkv_test_support)

# The interpreter cannot load a library that needs a sanitizer's runtime.
if(NOT TANDEMKV_SANITIZERS)
  tandemkv_add_python_tests(archive)
endif()
