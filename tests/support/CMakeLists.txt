find_library(BOOST_CONTEXT_LIBRARY libboost_context.a REQUIRED)
tillerkv_add_library(test_support tillerkv_protocol ${BOOST_CONTEXT_LIBRARY})
target_include_directories(tillerkv_test_support PUBLIC ${PROJECT_SOURCE_DIR})
# See simulated_loop.cpp.
target_link_options(tillerkv_test_support INTERFACE LINKER:--wrap=pthread_mutex_lock)
