# Parsing headers and instantiating their templates take most of a file's compile time, so the files
# of a directory are compiled in groups. Names in anonymous namespaces must therefore be unique within
# a directory. For clang-tidy and editors, configure with -DCMAKE_UNITY_BUILD=OFF.
set(tandemkv_unity_group_size 9)

function(tandemkv_group_sources target directory)
  get_target_property(sources ${target} SOURCES)
  list(FILTER sources INCLUDE REGEX "\\.cc$")
  foreach(source ${sources})
    cmake_path(ABSOLUTE_PATH source BASE_DIRECTORY ${directory})
    cmake_path(GET source PARENT_PATH source_directory)
    string(REPLACE ${PROJECT_BINARY_DIR} "" name ${source_directory})
    string(REPLACE ${PROJECT_SOURCE_DIR} "" name ${name})
    string(MAKE_C_IDENTIFIER ${name} name)
    list(LENGTH sources_of${name} source_index)
    list(APPEND sources_of${name} ${source})
    math(EXPR group_index "${source_index} / ${tandemkv_unity_group_size}")
    set_source_files_properties(${source} TARGET_DIRECTORY ${target} PROPERTIES
      UNITY_GROUP ${name}_${group_index})
  endforeach()
  set_target_properties(${target} PROPERTIES UNITY_BUILD_MODE GROUP)
endfunction()

function(tandemkv_group_all_sources directory)
  get_directory_property(targets DIRECTORY ${directory} BUILDSYSTEM_TARGETS)
  foreach(target ${targets})
    get_target_property(type ${target} TYPE)
    if(NOT type MATCHES "UTILITY|INTERFACE_LIBRARY")
      tandemkv_group_sources(${target} ${directory})
    endif()
  endforeach()
  get_directory_property(subdirectories DIRECTORY ${directory} SUBDIRECTORIES)
  foreach(subdirectory ${subdirectories})
    tandemkv_group_all_sources(${subdirectory})
  endforeach()
endfunction()

tandemkv_group_all_sources(${PROJECT_SOURCE_DIR})
