# Each shared library links this. The symbol is the constructor of google::protobuf::internal::AddDescriptorsRunner.
set(registration_symbol _ZN6google8protobuf8internal20AddDescriptorsRunnerC1EPKNS1_15DescriptorTableE)
add_library(tillerkv_schema_registration OBJECT schema_registration.cpp)
target_compile_definitions(tillerkv_schema_registration PRIVATE TILLERKV_REGISTRATION_SYMBOL="${registration_symbol}")
target_link_options(tillerkv_schema_registration INTERFACE LINKER:--wrap=${registration_symbol})

add_subdirectory(python)
add_subdirectory(node)
add_subdirectory(c)
