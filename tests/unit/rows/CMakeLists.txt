tillerkv_add_test(rows tillerkv_rows tillerkv_test_support)
tillerkv_shard_test(rows 24)
set_property(SOURCE split_key_test.cpp
             PROPERTY COMPILE_DEFINITIONS COMPATIBILITY_DIRECTORY="${PROJECT_SOURCE_DIR}/tests/compatibility")
