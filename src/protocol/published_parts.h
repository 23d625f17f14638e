// The system rows that record the published parts of imports, so that no repetition applies one twice. Backups and
// standby clusters carry them. Only the leader writes them, and any client may read them.
//
//   Key                                              Value
//   ---                                              -----
//   \xff/i/p, then the part's digest as fixed64      A PublishedPart message
//   \xff/i/r, then the XXH3 of the range as fixed64  That of one part of the last import of rows into that range
//   \xff/i/s, then the part's digest as fixed64      That of a part whose job is staged, until its publication. Its
//                                                    version is RestoreState::first_version of the job's cluster.
//   \xff/i/x, then a version in big-endian order     A KeyRange, whose rows a prefix restore or a refill replaced then
//
// Readers of the log require a publication to be the only entry of its record, so the next batch writes its rows.
// A copy of the cluster at exactly the publication's version has only the rows of the staged parts.
#pragma once

#include <set>

#include "protocol/import_jobs.h"

namespace tillerkv {

inline constexpr std::string_view kPublishedPartPrefix = "\xff/i/";
inline constexpr std::string_view kStagedPartPrefix = "\xff/i/s";
inline constexpr std::string_view kReplacedRangePrefix = "\xff/i/x";

bool needs_record(const proto::ImportJob& job);
// Whether the published `job` may have removed rows of an earlier import.
bool needs_replacement_record(const proto::Topology& topology, const proto::ImportJob& job);
// Identifies the input of `part` together with the name, the range and the part count of `job`.
std::string make_published_part_key(const proto::ImportJob& job, const proto::ImportPart& part);
std::string make_staged_part_key(const proto::ImportJob& job, const proto::ImportPart& part);
std::string make_imported_range_key(const KeyRange& range);
std::string make_replaced_range_key(Version version);
Version parse_replaced_range_key(std::string_view key);
proto::PublishedPart describe_published_part(const proto::ImportJob& job, const proto::ImportPart& part);

// Returns the packed mutations that record the jobs of `topology` published after `recorded_version`, and raises that.
// Repeating them changes no row.
std::string encode_published_parts(const proto::Topology& topology, Version& recorded_version);
// Returns the packed mutations that record the active jobs of `topology` whose parts are all staged, except those in
// `recorded_job_ids`, which it updates.
std::string encode_staged_parts(const proto::Topology& topology, std::set<std::uint64_t>& recorded_job_ids);

}  // namespace tillerkv
