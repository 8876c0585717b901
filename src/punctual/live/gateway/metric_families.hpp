#pragma once

#include <fmt/core.h>
#include <prometheus/metric_family.h>

namespace punctual::live {

/// Gathers metrics whose names share a prefix. They are labelled with their gateway, if they have one.
class Families {
public:
    Families(std::string_view prefix, const std::string& gateway) : prefix_(prefix), gateway_(gateway) {}

    /// As Prometheus's conventions have it, a name that ends in `_total` is a counter's.
    void declare(std::string_view name, const char* help) {
        all.push_back({fmt::format("{}_{}", prefix_, name), help,
                       name.ends_with("_total") ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge});
    }

    prometheus::ClientMetric& sample(double value) {
        auto& metric = all.back().metric.emplace_back();
        if (!gateway_.empty()) metric.label.push_back({"gateway", gateway_});
        metric.counter.value = metric.gauge.value = value;
        return metric;
    }

    void add(std::string_view name, auto value, const char* help) {
        declare(name, help);
        sample(static_cast<double>(value));
    }

    std::vector<prometheus::MetricFamily> all;

private:
    std::string_view prefix_;
    const std::string& gateway_;
};

}  // namespace punctual::live
