#pragma once

#include <map>

#include "punctual/mesh/scheduler/link_model.hpp"

namespace punctual::mesh::scheduler {

/// Which radios can disturb each other: those that the survey links, and those that must be near by its other links.
///
/// A node reports only as many neighbours as its table holds, so in a crowd most loud pairs are in no report. Two
/// radios with a common neighbour are no further apart than their two distances from it together.
class Earshot {
public:
    struct Rival {
        RadioIndex radio = 0;
        const Path* path = nullptr;
    };

    explicit Earshot(const LinkModel& model);
    Earshot(const Earshot&) = delete;
    Earshot& operator=(const Earshot&) = delete;
    ~Earshot() = default;

    const std::vector<Rival>& operator[](RadioIndex radio) const { return rivals_[radio]; }
    /// How many pairs of links were looked at.
    [[nodiscard]] std::size_t steps() const { return steps_; }

private:
    const Path& flat_path(int dbm);

    std::vector<std::vector<Rival>> rivals_;
    std::map<int, Path> inferred_;  ///< By their strength.
    std::size_t steps_ = 0;
};

}  // namespace punctual::mesh::scheduler
