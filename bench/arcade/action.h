#pragma once

#include <array>
#include <optional>

#include "bench/arcade/actor_distribution.h"

namespace tillerkv::bench {

enum class ActionType { update_state, use_item, trade, guild_deposit, save_checkpoint };

// The choices of one action, which stay the same in every attempt.
struct Action {
  ActionType type = ActionType::update_state;
  ActorId actor = 0;
  // trade: the actor buys from `seller`, another actor, for at most `price`.
  ActorId seller = 0;
  std::uint32_t price = 0;
  // The action reads the first `state_read_count` of `state_indexes`, and writes the first `state_write_count`.
  std::array<std::uint8_t, kStateKeysPerActor> state_indexes = {};
  std::uint32_t state_read_count = 0;
  std::uint32_t state_write_count = 0;
  std::optional<std::uint32_t> archive_index;
  ValueKind value_kind = ValueKind::random;
  std::uint64_t value_seed = 0;
  std::uint64_t checksum_change = 0;  // An output of the latest attempt.
};

Action draw_state_update(ActorId actor, const DataSet& data_set, Random& random);
// Requires at least two actors. `all_actors` is the distribution of trade partners.
Action draw_action(ActorId actor, const DataSet& data_set, const ActorSampler& all_actors, Random& random);

}  // namespace tillerkv::bench
