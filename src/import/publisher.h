#pragma once

#include <functional>

#include "import/job_client.h"

namespace tillerkv {

// Waits until every replica of each shard holds the shard's rows in disjoint files, and every running writer of an
// archive has copied them. It then publishes the job, all of whose parts are staged. Yields the version, also if
// another importer has published it. Fails with `range_lost` if no replica of some shard has one of its files, and with
// `invalid_argument` for a duplicate key or surplus rows. `report_wait` is called about once a second.
Future<Version> publish_staged_job(JobClient& client, std::function<void(std::string_view)> report_wait);

}  // namespace tillerkv
