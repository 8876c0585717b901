#pragma once

#include <fmt/format.h>

#include <boost/algorithm/hex.hpp>
#include <charconv>
#include <unordered_map>

#include "punctual/air/true_time.hpp"
#include "punctual/plant/plant.hpp"

namespace punctual {

/// Turns a record's fields back into values. Throws BadInput.
class FieldReader {
public:
    explicit FieldReader(const Directory& directory) {
        for (const FlowEntry& flow : directory.flows) flows_.emplace(flow.name, flow.spec.id);
        for (const DeviceEntry& device : directory.devices) devices_.emplace(device.name, device.address);
    }

    [[nodiscard]] FlowId flow(const std::string& name) const {
        const auto found = flows_.find(name);
        if (found == flows_.end()) throw BadInput(fmt::format("the plant has no flow {:?}", name));
        return found->second;
    }
    [[nodiscard]] std::optional<Address> device(const std::string& name) const {
        const auto found = devices_.find(name);
        return found == devices_.end() ? std::nullopt : std::optional{found->second};
    }
    template <class Number>
    static Number number(const std::string& text) {
        Number value{};
        const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
        if (error != std::errc{} || *end != '\0')
            throw BadInput(fmt::format("{:?} is not a {}number in range", text, std::integral<Number> ? "whole " : ""));
        return value;
    }
    static TrueTime time(const std::string& text) { return TrueTime{Duration{number<std::int64_t>(text)}}; }
    static std::optional<Duration> bound(const std::string& text) {
        return text.empty() ? std::nullopt : std::optional{Duration{number<std::int64_t>(text)}};
    }
    static Payload payload(const std::string& text) {
        if (text.size() % 2 != 0 || text.size() > 2 * max_payload_bytes ||
            text.find_first_not_of("0123456789abcdef") != std::string::npos) {
            throw BadInput(fmt::format("{:?} is not up to {} bytes in lower-case hex", text, max_payload_bytes));
        }
        Payload bytes(text.size() / 2);
        boost::algorithm::unhex(text, bytes.data());
        return bytes;
    }

private:
    std::unordered_map<std::string, FlowId> flows_;
    std::unordered_map<std::string, Address> devices_;
};

}  // namespace punctual
