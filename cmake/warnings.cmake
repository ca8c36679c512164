# Warnings depend on the compiler, the target and the flags, so by default they are errors only in
# the configuration that CI builds.
set(is_tested_configuration OFF)
if(CMAKE_CXX_COMPILER_ID STREQUAL GNU AND CMAKE_CXX_COMPILER_VERSION MATCHES "^12\\."
   AND CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64 AND CMAKE_BUILD_TYPE STREQUAL Release
   AND NOT CMAKE_CXX_FLAGS AND NOT TANDEMKV_SANITIZERS)
  set(is_tested_configuration ON)
endif()
option(TANDEMKV_STRICT_WARNINGS "Treat warnings as errors" ${is_tested_configuration})
if(TANDEMKV_STRICT_WARNINGS)
  # -Wswitch-enum reports a missing enumerator even if the switch has a default label.
  add_compile_options(-Werror -Wswitch-enum)
endif()

# GCC takes each file of a unity build for a header, in which an anonymous namespace is suspicious.
if(CMAKE_UNITY_BUILD)
  add_compile_options($<$<COMPILE_LANG_AND_ID:CXX,GNU>:-Wno-subobject-linkage>)
endif()
