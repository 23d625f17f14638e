#pragma once

#include <vector>

#include "bench/arcade/random.h"
#include "bench/arcade/schema.h"

namespace tillerkv::bench {

// Returns the probability of each actor under a scrambled Zipf distribution. The scrambling is the same in every run.
std::vector<double> compute_actor_probabilities(std::uint32_t actor_count, double zipf_exponent);

class ActorSampler {
 public:
  virtual ~ActorSampler() = default;
  virtual ActorId draw_actor(Random& random) const = 0;
};

// The distribution of compute_actor_probabilities with another scrambling, in constant memory. It draws by the
// rejection-inversion method of Hörmann and Derflinger.
class ZipfDistribution final : public ActorSampler {
 public:
  ZipfDistribution(std::uint32_t actor_count, double exponent);

  ActorId draw_actor(Random& random) const override;

 private:
  // The integral of x^-exponent from 1, and its inverse.
  double integrate_weight(double rank) const;
  double invert_integral(double integral) const;

  std::uint32_t actor_count_;
  double exponent_;
  double min_integral_;
  double max_integral_;
  double accepted_distance_;  // A draw this close below its rank needs no test.
  std::uint64_t multiplier_;  // Coprime with actor_count_.
};

// Draws from the actors with actor % partition_count == partition_index, in constant time (Walker's alias method).
class ActorDistribution final : public ActorSampler {
 public:
  // The partition must not be empty.
  explicit ActorDistribution(const std::vector<double>& probabilities, std::uint32_t partition_index = 0,
                             std::uint32_t partition_count = 1);

  ActorId draw_actor(Random& random) const override;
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
