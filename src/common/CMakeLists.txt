foreach(name absl_raw_hash_set absl_hashtablez_sampler absl_hash absl_city absl_low_level_hash absl_throw_delegate
             absl_raw_logging_internal absl_log_severity absl_base absl_spinlock_wait)
  find_library(${name}_LIBRARY lib${name}.a REQUIRED)
  list(APPEND abseil_libraries ${${name}_LIBRARY})
endforeach()
tillerkv_add_library(common ${abseil_libraries} Threads::Threads)
target_include_directories(tillerkv_common PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/include)
target_compile_definitions(tillerkv_common PUBLIC XXH_INLINE_ALL
                           $<$<BOOL:${TILLERKV_TEST_HOOKS}>:TILLERKV_TEST_HOOKS>)
