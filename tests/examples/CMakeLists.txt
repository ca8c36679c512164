tandemkv_add_python_tests(examples)

# The interpreter cannot load a library that needs a sanitizer's runtime.
if(TANDEMKV_SANITIZERS)
  set_tests_properties(examples.test_account_recipes PROPERTIES DISABLED TRUE)
endif()
