# Depends on the standard library only, so that it cannot share a bug with the product.
tillerkv_add_library(checker)
target_include_directories(tillerkv_checker PUBLIC ${PROJECT_SOURCE_DIR}/src)
