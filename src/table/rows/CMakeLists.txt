foreach(name rocksdb snappy lz4 zstd bz2 z)
  find_library(${name}_LIBRARY lib${name}.a REQUIRED)
  list(APPEND rocksdb_libraries ${${name}_LIBRARY})
endforeach()
tillerkv_add_library(rows tillerkv_protocol ${rocksdb_libraries})

# See read_errors.h. The symbols are BlockFetcher::ReadBlockContents and NewErrorInternalIterator<Slice>.
set(read_block _ZN7rocksdb12BlockFetcher17ReadBlockContentsEv)
set(error_iterator _ZN7rocksdb24NewErrorInternalIteratorINS_5SliceEEEPNS_20InternalIteratorBaseIT_EERKNS_6StatusEPNS_5ArenaE)
set_source_files_properties(read_errors.cpp PROPERTIES COMPILE_DEFINITIONS
                            "ROCKSDB_READ_BLOCK=\"${read_block}\";ROCKSDB_ERROR_ITERATOR=\"${error_iterator}\"")
target_link_options(tillerkv_rows INTERFACE LINKER:--wrap=${read_block} LINKER:--wrap=${error_iterator})
set(hash_index _ZN7rocksdb18DataBlockHashIndex10InitializeEPKctPt)
target_compile_definitions(tillerkv_rows PRIVATE ROCKSDB_HASH_INDEX="${hash_index}")
target_link_options(tillerkv_rows INTERFACE LINKER:--wrap=${hash_index})
