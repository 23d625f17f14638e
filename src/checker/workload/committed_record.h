#pragma once

#include "checker/history/history.h"
#include "protocol/log_record.h"

namespace tillerkv::checker {

// Describes a record that `replica` has reported as committed.
CommittedRecord describe_committed_record(const std::string& replica, const LogRecord& record);

}  // namespace tillerkv::checker
