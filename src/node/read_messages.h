#pragma once

#include "client.pb.h"
#include "store/row_reader.h"

namespace tillerkv {

// Conversions between a client's read messages and the store's types. They move from their first argument.
RowQuery take_query(proto::ReadRequest& request);
// Sets neither the ID nor the known point.
void encode_rows(RowSet&& rows, proto::ReadReply& reply);

}  // namespace tillerkv
