#pragma once

#include "complex_bench/part.hpp"

namespace punctual::complex_bench {

/// One reading in 64 is timed at each stage, by its gateway and by its room.
inline bool is_traced(FlowId flow, Serial serial) { return (number(flow) + serial) % 64 == 0; }

/// Which readings of one area a process has.
class Serials {
public:
    void add(FlowId flow, Serial serial);
    [[nodiscard]] bool has(FlowId flow, Serial serial) const;
    /// For each flow, the first serial of each run and the one after its last.
    [[nodiscard]] Json runs() const;

private:
    std::vector<std::vector<bool>> flows_{flows_per_area};
};

/// Delays to within 50 µs up to 20 ms, and to within a millisecond above.
class Histogram {
public:
    void add(Duration delay);
    /// Pairs of a bucket's upper end in µs and its count.
    [[nodiscard]] Json json() const;

private:
    std::vector<std::uint32_t> counts_;
};

/// This process's time from the alarm to the end, as the kernel has counted it, and its loop's thread's.
class TimeSpent {
public:
    TimeSpent(net::Loop& loop, const Part& part);
    [[nodiscard]] Json json() const;

private:
    using Totals = std::map<std::string, double>;
    static Totals totals();

    Totals first_;
    Totals last_;
    net::Timer begin_;
    net::Timer end_;
};

}  // namespace punctual::complex_bench
