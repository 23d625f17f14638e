#include "bench/arcade/actor_distribution.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>
#include <utility>

#include "common/logging.h"

namespace tillerkv::bench {

std::vector<double> compute_actor_probabilities(std::uint32_t actor_count, double zipf_exponent) {
  std::vector<double> probabilities(actor_count);
  double total = 0;
  // Not std::shuffle, whose result differs between standard libraries: all parts of a run must agree.
  Random random(1);
  for (std::uint32_t rank = 0; rank < actor_count; ++rank) {
    probabilities[rank] = std::pow(rank + 1.0, -zipf_exponent);
    total += probabilities[rank];
    std::swap(probabilities[rank], probabilities[random.draw_integer(0, rank)]);
  }
  for (double& probability : probabilities) probability /= total;
  return probabilities;
}

ZipfDistribution::ZipfDistribution(std::uint32_t actor_count, double exponent)
    : actor_count_(actor_count),
      exponent_(exponent),
      min_integral_(integrate_weight(1.5) - 1),
      max_integral_(integrate_weight(actor_count + 0.5)),
      accepted_distance_(2 - invert_integral(integrate_weight(2.5) - std::pow(2, -exponent))),
      multiplier_(static_cast<std::uint64_t>(actor_count / std::numbers::phi)) {
  while (std::gcd(multiplier_, actor_count) != 1) ++multiplier_;
}

double ZipfDistribution::integrate_weight(double rank) const {
  return exponent_ == 1 ? std::log(rank) : (std::pow(rank, 1 - exponent_) - 1) / (1 - exponent_);
}

double ZipfDistribution::invert_integral(double integral) const {
  return exponent_ == 1 ? std::exp(integral) : std::pow(1 + integral * (1 - exponent_), 1 / (1 - exponent_));
}

ActorId ZipfDistribution::draw_actor(Random& random) const {
  while (true) {
    const double integral = std::lerp(max_integral_, min_integral_, random.draw_fraction());
    const double position = invert_integral(integral);
    const double rank = std::clamp<double>(std::floor(position + 0.5), 1, actor_count_);
    if (rank - position <= accepted_distance_ ||
        integral >= integrate_weight(rank + 0.5) - std::pow(rank, -exponent_)) {
      return static_cast<std::uint64_t>(rank) * multiplier_ % actor_count_;
    }
  }
}

ActorDistribution::ActorDistribution(const std::vector<double>& probabilities, std::uint32_t partition_index,
                                     std::uint32_t partition_count)
    : partition_index_(partition_index), partition_count_(partition_count) {
  CHECK_LT(partition_index, probabilities.size());
  std::vector<double> weights;
  for (std::size_t actor = partition_index; actor < probabilities.size(); actor += partition_count) {
    weights.push_back(probabilities[actor]);
    traffic_share_ += probabilities[actor];
  }
  std::vector<std::uint32_t> below_mean;
  std::vector<std::uint32_t> above_mean;
  for (std::uint32_t index = 0; index < weights.size(); ++index) {
    weights[index] *= static_cast<double>(weights.size()) / traffic_share_;
    (weights[index] < 1 ? below_mean : above_mean).push_back(index);
    slots_.push_back({1, index});
  }
  while (!below_mean.empty() && !above_mean.empty()) {
    const std::uint32_t index = below_mean.back();
    const std::uint32_t alias = above_mean.back();
    below_mean.pop_back();
    slots_[index] = {static_cast<float>(weights[index]), alias};
    weights[alias] -= 1 - weights[index];
    if (weights[alias] < 1) {
      above_mean.pop_back();
      below_mean.push_back(alias);
    }
  }
}

ActorId ActorDistribution::draw_actor(Random& random) const {
  std::uint32_t index = random.draw_integer(0, slots_.size() - 1);
  if (random.draw_fraction() >= slots_[index].threshold) index = slots_[index].alias;
  return index * partition_count_ + partition_index_;
}

}  // namespace tillerkv::bench
