#pragma once

#include <chrono>
#include <cstddef>
#include <utility>

#include "punctual/core/job.hpp"

namespace punctual::mesh::scheduler {

/// Counts a computation's steps, each kind at two to three times what a server's core takes. `plan_figures` prints both
/// times.
class Work {
public:
    explicit Work(JobProgress progress = {}) : progress_(std::move(progress)) {}

    void add(std::size_t steps, std::chrono::nanoseconds each) {
        total_ += static_cast<std::int64_t>(steps) * each;
        if (progress_) progress_(total());
    }
    [[nodiscard]] Duration total() const { return std::chrono::ceil<Duration>(total_); }

private:
    JobProgress progress_;
    std::chrono::nanoseconds total_{};
};

/// For each path of a `LinkModel`: building it, and judging its quality from both ends.
inline constexpr std::chrono::nanoseconds work_per_path{2000};

}  // namespace punctual::mesh::scheduler
