foreach(name rocksdb snappy lz4 zstd bz2 z)
  find_library(${name}_LIBRARY lib${name}.a REQUIRED)
  list(APPEND rocksdb_libraries ${${name}_LIBRARY})
endforeach()
tillerkv_add_library(rows tillerkv_protocol ${rocksdb_libraries})

# These five source files intercept functions of RocksDB, and say why. `c++filt` decodes the symbols.
function(wrap_rocksdb_symbol macro symbol)
  set_property(SOURCE rocksdb/rocks_defects.cpp rocksdb/damaged_blocks.cpp ingest/level_assignment.cpp
                      compaction/step_runner.cpp rocksdb/compression_backoff.cpp
               APPEND PROPERTY COMPILE_DEFINITIONS "${macro}=\"${symbol}\"")
  target_link_options(tillerkv_rows INTERFACE LINKER:--wrap=${symbol})
endfunction()

wrap_rocksdb_symbol(ROCKSDB_READ_BLOCK _ZN7rocksdb12BlockFetcher17ReadBlockContentsEv)
wrap_rocksdb_symbol(ROCKSDB_ERROR_ITERATOR
                    _ZN7rocksdb24NewErrorInternalIteratorINS_5SliceEEEPNS_20InternalIteratorBaseIT_EERKNS_6StatusEPNS_5ArenaE)
wrap_rocksdb_symbol(ROCKSDB_HASH_INDEX _ZN7rocksdb18DataBlockHashIndex10InitializeEPKctPt)
wrap_rocksdb_symbol(ROCKSDB_TABLE_ITERATOR
                    _ZN7rocksdb10TableCache11NewIteratorERKNS_11ReadOptionsERKNS_11FileOptionsERKNS_21InternalKeyComparatorERKNS_12FileMetaDataEPNS_18RangeDelAggregatorERKSt10shared_ptrIKNS_14SliceTransformEEPPNS_11TableReaderEPNS_13HistogramImplENS_17TableReaderCallerEPNS_5ArenaEbimPKNS_11InternalKeyESV_bPPNS_25TruncatedRangeDelIteratorE)
wrap_rocksdb_symbol(ROCKSDB_KEY_ABSENT_BELOW
                    _ZNK7rocksdb10Compaction29KeyNotExistsBeyondOutputLevelERKNS_5SliceEPSt6vectorImSaImEE)
wrap_rocksdb_symbol(ROCKSDB_COMPARE_FILE_BOUNDS _ZN7rocksdb17sstableKeyCompareEPKNS_10ComparatorERKNS_11InternalKeyES5_)
wrap_rocksdb_symbol(ROCKSDB_OVERLAPS_COMPACTION _ZNK7rocksdb16ColumnFamilyData26RangeOverlapWithCompactionERKNS_5SliceES3_i)
wrap_rocksdb_symbol(ROCKSDB_OVERLAPS_LEVEL
                    _ZN7rocksdb7Version24OverlapWithLevelIteratorERKNS_11ReadOptionsERKNS_11FileOptionsERKNS_5SliceES9_iPb)
wrap_rocksdb_symbol(LZ4_COMPRESS_BLOCK LZ4_compress_fast_continue)
wrap_rocksdb_symbol(ROCKSDB_CREATE_BLOCK _ZN7rocksdb5BlockC1EONS_13BlockContentsEmPNS_10StatisticsE)
