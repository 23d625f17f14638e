#pragma once

#include <vector>

#include "bench/arcade/random.h"
#include "bench/arcade/schema.h"

namespace tillerkv::bench {

// Returns the probability of each actor under a scrambled Zipf distribution. The scrambling is the same in every run.
std::vector<double> compute_actor_probabilities(std::uint32_t actor_count, double zipf_exponent);

// Draws from the actors with actor % partition_count == partition_index, in constant time (Walker's alias method).
class ActorDistribution {
 public:
  // The partition must not be empty.
  explicit ActorDistribution(const std::vector<double>& probabilities, std::uint32_t partition_index = 0,
                             std::uint32_t partition_count = 1);

  ActorId draw_actor(Random& random) const;
  std::uint32_t get_actor_count() const { return slots_.size(); }
  // The partition's fraction of all actions.
  double get_traffic_share() const { return traffic_share_; }

 private:
  struct Slot {
    float threshold;
    std::uint32_t alias;
  };

  std::uint32_t partition_index_;
  std::uint32_t partition_count_;
  double traffic_share_ = 0;
  std::vector<Slot> slots_;
};

}  // namespace tillerkv::bench
