#include "complex_bench/measures.hpp"

#include <sys/resource.h>

#include <fstream>

namespace punctual::complex_bench {
namespace {

constexpr Duration fine_step = 50us;
constexpr Duration fine_until = 20ms;
constexpr std::int64_t fine_buckets = fine_until / fine_step;

double seconds_of(const timeval& time) {
    return static_cast<double>(time.tv_sec) + 1e-6 * static_cast<double>(time.tv_usec);
}

}  // namespace

void Serials::add(FlowId flow, Serial serial) {
    std::vector<bool>& had = flows_.at(number(flow));
    if (had.size() <= serial - serial_block) had.resize(serial - serial_block + 1);
    had[serial - serial_block] = true;
}

bool Serials::has(FlowId flow, Serial serial) const {
    const std::vector<bool>& had = flows_.at(number(flow));
    return serial - serial_block < had.size() && had[serial - serial_block];
}

Json Serials::runs() const {
    Json all = Json::array();
    for (const std::vector<bool>& had : flows_) {
        Json& edges = all.emplace_back(Json::array());
        for (std::size_t nth = 0; nth <= had.size(); ++nth) {
            if ((nth < had.size() && had[nth]) != (edges.size() % 2 == 1)) edges.push_back(nth);
        }
    }
    return all;
}

void Histogram::add(Duration delay) {
    const auto bucket = static_cast<std::size_t>(delay < fine_until ? std::max(delay, 0us) / fine_step
                                                                    : fine_buckets + (delay - fine_until) / 1ms);
    if (counts_.size() <= bucket) counts_.resize(bucket + 1);
    ++counts_[bucket];
}

Json Histogram::json() const {
    Json pairs = Json::array();
    for (std::int64_t next = 1; next <= std::ssize(counts_); ++next) {
        const Duration end = next <= fine_buckets ? next * fine_step : fine_until + (next - fine_buckets) * 1ms;
        if (const std::uint32_t count = counts_[static_cast<std::size_t>(next - 1)]; count > 0)
            pairs.push_back({end.count(), count});
    }
    return pairs;
}

TimeSpent::TimeSpent(net::Loop& loop, const Part& part)
    : begin_(loop, [this] { first_ = totals(); }), end_(loop, [this] { last_ = totals(); }) {
    begin_.set(part.when("alarm_s"));
    end_.set(part.when("end_s"));
}

TimeSpent::Totals TimeSpent::totals() {
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    double ran_ns = 0;
    double queued_ns = 0;
    std::ifstream("/proc/thread-self/schedstat") >> ran_ns >> queued_ns;
    return {{"wall_s", to_seconds(net::machine_now().time_since_epoch())},
            {"computing_s", seconds_of(usage.ru_utime)},
            {"kernel_s", seconds_of(usage.ru_stime)},
            {"loop_ran_s", ran_ns / 1e9},
            {"loop_queued_s", queued_ns / 1e9},
            {"written_bytes", 512.0 * static_cast<double>(usage.ru_oublock)}};
}

Json TimeSpent::json() const {
    Json spent;
    for (const auto& [name, total] : last_) spent[name] = total - first_.at(name);
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    spent["memory_mb"] = usage.ru_maxrss / 1024;
    return spent;
}

}  // namespace punctual::complex_bench
