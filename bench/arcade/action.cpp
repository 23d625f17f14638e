#include "bench/arcade/action.h"

#include <numeric>
#include <utility>

namespace tillerkv::bench {
namespace {

void draw_state_counts(Action& action, Random& random) {
  action.state_read_count = random.draw_integer(2, 6);
  action.state_write_count = random.draw_integer(1, std::min(3U, action.state_read_count));
}

void draw_state_indexes(Action& action, Random& random) {
  std::iota(action.state_indexes.begin(), action.state_indexes.end(), 0);
  for (std::uint32_t index = 0; index < action.state_read_count; ++index) {
    std::swap(action.state_indexes[index], action.state_indexes[random.draw_integer(index, kStateKeysPerActor - 1)]);
  }
}

}  // namespace

Action draw_state_update(ActorId actor, const DataSet& data_set, Random& random) {
  Action action{.actor = actor, .value_kind = data_set.value_kind, .value_seed = random.draw_bits()};
  draw_state_counts(action, random);
  draw_state_indexes(action, random);
  return action;
}

Action draw_action(ActorId actor, const DataSet& data_set, const ActorSampler& all_actors, Random& random) {
  Action action{.actor = actor, .value_kind = data_set.value_kind, .value_seed = random.draw_bits()};
  const std::uint32_t percentile = random.draw_integer(0, 99);
  if (percentile < 65) {
    draw_state_counts(action, random);
  } else if (percentile < 75) {
    action.type = ActionType::use_item;
  } else if (percentile < 90) {
    action.type = ActionType::trade;
    action.price = random.draw_integer(1, 10);
    do {
      action.seller = all_actors.draw_actor(random);
    } while (action.seller == actor);
  } else if (percentile < 95) {
    action.type = ActionType::guild_deposit;
  } else {
    action.type = ActionType::save_checkpoint;
    action.state_read_count = kStateKeysPerActor;
    action.state_write_count = 10;
  }
  draw_state_indexes(action, random);
  if (data_set.archive_rows_per_actor > 0 && random.draw_integer(0, 9) == 0) {
    action.archive_index = random.draw_integer(0, data_set.archive_rows_per_actor - 1);
  }
  return action;
}

}  // namespace tillerkv::bench
