// Finds out whether an input has been imported before.
#pragma once

#include "import/job_client.h"

namespace tillerkv {

struct PublishedInput {
  std::optional<proto::PublishedPart> part;  // Absent unless the input was published.
  // Of the last later import of rows into its whole prefix, or restore or refill of any of its keys; 0 without one.
  Version replacement_version = 0;
  // The cluster of which this one is a restored copy has published it. A forced restore may have left out its rows.
  bool is_from_backup = false;
  // Without `part`: that cluster had staged the input, and the copy may end with its publication.
  bool is_staged_in_backup = false;
};

// The state of `client` must be the reply to a QUERY for `job`, of which no attempt is active.
Future<PublishedInput> find_published_input(JobClient& client, proto::ImportJob job, proto::ImportPart part);

}  // namespace tillerkv
