# Readers and conversions of the stored formats of earlier releases. Each is compiled into the library
# of its caller, and scripts/check_includes.py lists the callers.
function(tandemkv_add_migration library)
  cmake_parse_arguments(PARSE_ARGV 1 migration "DETERMINISTIC" "" "")
  list(TRANSFORM migration_UNPARSED_ARGUMENTS PREPEND ${CMAKE_CURRENT_SOURCE_DIR}/
    OUTPUT_VARIABLE sources)
  target_sources(tandemkv_${library} PRIVATE ${sources})
  if(migration_DETERMINISTIC)
    set_property(GLOBAL APPEND PROPERTY TANDEMKV_DETERMINISTIC_SOURCES ${sources})
  endif()
endfunction()

tandemkv_add_migration(store_tables DETERMINISTIC partition_catalog.cc)
tandemkv_add_migration(store_posix rocksdb_import.cc store_conversion.cc)
tandemkv_add_migration(shard DETERMINISTIC witness_records.cc)
tandemkv_add_migration(node DETERMINISTIC legacy_cluster_id.cc stored_map.cc)
tandemkv_add_migration(backup legacy_backup.cc)
tandemkv_add_migration(server record_converter.cc)
