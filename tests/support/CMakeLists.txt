find_library(BOOST_CONTEXT_LIBRARY libboost_context.a REQUIRED)
tillerkv_add_library(test_support tillerkv_leader tillerkv_rows ${BOOST_CONTEXT_LIBRARY})
target_include_directories(tillerkv_test_support PUBLIC ${PROJECT_SOURCE_DIR})
# See simulated_loop.cpp. A sanitizer makes the references weak, so the wrapper must be requested explicitly.
target_link_options(tillerkv_test_support INTERFACE LINKER:--wrap=pthread_mutex_lock
                    LINKER:--undefined=__wrap_pthread_mutex_lock)
