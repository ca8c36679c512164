# The scenarios that need no namespace, at a low rate. `make faults` runs all of them.
foreach(scenario process_faults disk_faults total_crash two_of_five)
  add_test(NAME faults.${scenario}
    COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR} ${scenario}
      --bin-directory ${CMAKE_RUNTIME_OUTPUT_DIRECTORY} --duration 5 --rate 1000 --sessions 500)
endforeach()
