# A project that embeds the client chooses its own OpenSSL.
if(PROJECT_IS_TOP_LEVEL)
  set(OPENSSL_USE_STATIC_LIBS ON)
endif()
find_package(OpenSSL 3 REQUIRED GLOBAL)
tillerkv_add_library(runtime tillerkv_common OpenSSL::SSL)
