#include "punctual/page/value_document.hpp"

#include <nlohmann/json.hpp>

#include "punctual/values/quality.hpp"

namespace punctual::page {

nlohmann::ordered_json instrument_json(const Source& source, std::size_t flow, net::MachineTime now) {
    const Board& board = source.board;
    if (!board.listings(flow).back().listed) return {{"description", ""}};
    const PayloadFormat format = format_of(board.directory(), board.directory().flows[flow].spec.id);
    nlohmann::ordered_json json{{"description", format.instrument().description}};
    if (format.flow().direction == Direction::down) {
        json["valve"] = {{"watchdog_ms", to_ms(format.watchdog())},
                         {"fail_safe", format.text(format.instrument().fail_safe)}};
        if (const auto reported = source.fail_safes.find(format.flow().id); reported != source.fail_safes.end()) {
            json["valve"]["failed_safe"] = reported->second.holds;
            for (const FailSafe& action : reported->second.last) {
                json["valve"]["actions"].push_back({{"time_ms", to_ms(action.at.time_since_epoch())},
                                                    {"text", format.text(format.unpack(action.payload).numbers)}});
            }
        }
    }
    if (const auto newest = source.newest.find(format.flow().id); newest != source.newest.end()) {
        const Values values = format.unpack(newest->second.payload);
        const Duration fresh_for = stale_after(format.flow()) - (now - newest->second.sampled);
        const bool admitted = board.changes(flow).back().state == report::State::admitted;
        const Quality quality =
            quality_of(values, fresh_for >= 0us, admitted ? FlowState::admitted : FlowState::degraded);
        json["newest"] = {{"text", format.text(values.numbers)},
                          {"quality", name(quality)},
                          {"fault", values.fault},
                          {"fresh_for_ms", to_ms(fresh_for)}};
    }
    return json;
}

}  // namespace punctual::page
