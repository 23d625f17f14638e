# A project that embeds the client chooses its own OpenSSL.
if(PROJECT_IS_TOP_LEVEL)
  set(OPENSSL_USE_STATIC_LIBS ON)
endif()
find_package(OpenSSL 3 REQUIRED GLOBAL)
tillerkv_add_library(runtime tillerkv_common OpenSSL::SSL)
# Otherwise Asio chooses its allocator by the order of a file's includes, and one file frees what another has allocated.
target_compile_definitions(tillerkv_runtime PRIVATE ASIO_DISABLE_STD_ALIGNED_ALLOC)
# The linker must not merge these inline functions with those of a program that configures Asio differently.
target_compile_definitions(tillerkv_runtime PRIVATE asio=tillerkv_asio)
