# The scenarios that need no namespace, at a low rate. `make faults` runs all of them.
foreach(scenario process_faults disk_faults total_crash two_of_five hung_reads hung_wal)
  add_test(NAME faults.${scenario}
    COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR} ${scenario}
      --bin-directory ${CMAKE_RUNTIME_OUTPUT_DIRECTORY} --duration 5 --rate 1000 --sessions 500)
endforeach()
foreach(scenario archive_faults standby_failover)
  add_test(NAME faults.${scenario}
    COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR} ${scenario}
      --bin-directory ${CMAKE_RUNTIME_OUTPUT_DIRECTORY} --duration 20 --rate 1000 --sessions 500)
endforeach()

add_library(disk_stall MODULE disk_stall.c)
set_target_properties(disk_stall PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test_bin)
target_compile_options(disk_stall PRIVATE -fno-sanitize=all)
target_link_options(disk_stall PRIVATE -fno-sanitize=all)
