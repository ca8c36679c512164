# A sanitizer's allocator and shadow memory are not within memory_bytes.
if(NOT TANDEMKV_SANITIZERS)
  tandemkv_add_python_tests(memory)
endif()
