find_package(nlohmann_json CONFIG REQUIRED)
find_package(ZLIB REQUIRED)

add_executable(operations_executor executor.cpp)
target_link_libraries(operations_executor PRIVATE tillerkv_client nlohmann_json::nlohmann_json ZLIB::ZLIB)
