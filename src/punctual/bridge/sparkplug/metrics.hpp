#pragma once

#include "punctual/bridge/sparkplug/payload.hpp"
#include "punctual/controller/status.hpp"
#include "punctual/values/quality.hpp"

// How flows appear as metrics: one for each value, and two for the status.
namespace punctual::bridge::sparkplug {

/// A flow's values at one time.
struct Datum {
    UtcTime time;
    std::vector<double> numbers;  ///< Empty if it has none.
    Quality quality = Quality::none;
    std::optional<Serial> serial;  ///< Nothing if it only says how the flow stands.
    bool is_historical = false;
    std::vector<std::size_t> lacking;  ///< The places of values that the flow did not have then.
};

class FlowMetrics {
public:
    FlowMetrics(const std::string& name, PayloadFormat format);

    [[nodiscard]] const PayloadFormat& format() const { return format_; }
    [[nodiscard]] const std::string& name() const { return name_; }
    /// These two add a birth's metrics, with their names and all that describes them.
    void declare_values(const Datum& datum, bool is_writable, std::vector<Metric>& to) const;
    void declare_status(UtcTime time, const FlowStatus& status, std::vector<Metric>& to) const;
    /// These two add metrics that have only their aliases.
    void add_values(const Datum& datum, std::vector<Metric>& to) const;
    void add_status(UtcTime time, const FlowStatus& status, std::vector<Metric>& to) const;

    [[nodiscard]] std::string name_of(std::size_t place) const;
    [[nodiscard]] std::uint64_t alias_of(std::size_t place) const;
    [[nodiscard]] DataType type_of(std::size_t place) const;

    bool operator==(const FlowMetrics&) const = default;

private:
    std::string name_;
    PayloadFormat format_;
};

using PlantMetrics = std::map<FlowId, FlowMetrics>;

PlantMetrics metrics_of(const Directory& directory);

}  // namespace punctual::bridge::sparkplug
