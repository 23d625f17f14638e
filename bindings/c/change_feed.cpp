#include "futures.h"

namespace tillerkv::c_api {
namespace {

using Type = ChangeMutation::Type;

static_assert(TILLERKV_MUTATION_IMPORT == std::to_underlying(Type::import));

tillerkv_mutation export_mutation(const ChangeMutation& mutation) {
  tillerkv_mutation view{
      .type = std::to_underlying(mutation.type), .key = make_view(mutation.key), .delta = mutation.delta};
  if (mutation.type == Type::set) view.value = make_view(mutation.value);
  if (mutation.type == Type::clear_range || mutation.type == Type::import) view.end = make_view(mutation.end);
  return view;
}

tillerkv_change_batch export_batch(ResultBuilder& builder, const ChangeBatch& batch) {
  const auto export_change = [&](const Change& change) {
    return tillerkv_change{change.version,
                           change.commit_time.time_since_epoch().count(),
                           make_view(change.client_id),
                           make_view(change.annotation),
                           builder.create_array(change.mutations, export_mutation),
                           change.mutations.size()};
  };
  return {builder.create_array(batch.changes, export_change), batch.changes.size(), batch.version};
}

}  // namespace

extern "C" tillerkv_future* tillerkv_read_changes(tillerkv_handle database, tillerkv_bytes begin, tillerkv_bytes end,
                                                  uint64_t after_version, uint64_t until_version) {
  const auto has_ended = std::make_shared<std::atomic<bool>>(false);
  const auto convert = [has_ended](ResultBuilder& builder, const ChangeBatch& batch) {
    const bool is_repeated_end = batch.is_last && has_ended->exchange(true) && batch.changes.empty();
    if (!is_repeated_end) builder.set_element(export_batch(builder, batch));
  };
  return start_operation<Database>(database, [&](const Database& object) {
    return wrap_stream(object.read_changes(parse_bytes(begin), parse_bytes(end), after_version, {until_version}),
                       convert);
  });
}

}  // namespace tillerkv::c_api
