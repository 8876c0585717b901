#include "punctual/page/link_documents.hpp"

#include <nlohmann/json.hpp>

#include "punctual/links/json.hpp"
#include "punctual/links/text.hpp"
#include "punctual/report/summary.hpp"

namespace punctual::page {
namespace {

constexpr std::size_t most_devices = 100;

links::Troubles troubles_at(const Board& board, Board::Step step) {
    links::Troubles troubles;
    for (std::size_t flow = 0; flow < board.directory().flows.size(); ++flow) {
        const report::Change& state = board.state(flow, step);
        const Address device = board.listing(flow, step).entry.spec.device;
        troubles.add_mark(device, state.cause, state.blame);
        if (state.state == report::State::admitted) troubles.add_admitted(device);
    }
    for (const auto& [gateway, spells] : board.spells()) {
        if (const Spell* spell = board.spell(gateway, step); spell != nullptr && spell->lost())
            troubles.add_lost_gateway(gateway);
    }
    return troubles;
}

std::string document(const Directory& listed, const links::Diagnosis& diagnosis, std::optional<Address> device) {
    const Names names(listed);
    report::Json devices = report::Json::array();
    if (device) {
        devices.push_back(to_json(diagnosis.device(*device), names, links::Detail::all_links));
        return report::json_text({{"totals", ""}, {"devices", devices}});
    }
    const std::vector<links::Device> all = worst_first(listed, diagnosis);
    for (const links::Device& each : std::span(all).first(std::min(all.size(), most_devices)))
        devices.push_back(to_json(each, names, links::Detail::parent_link));
    return report::json_text({{"totals", totals(all)}, {"devices", devices}});
}

}  // namespace

std::function<std::string()> links_document(const Board& board, Board::Step wanted, std::optional<std::size_t> device) {
    const Board::Step step = std::clamp(wanted, board.first_step(), board.last_step());
    Directory listed{.devices = board.directory().devices};
    std::optional<Address> picked;
    if (device && board.is_listed(listed.devices.at(*device).address, step)) picked = listed.devices[*device].address;
    std::erase_if(listed.devices, [&](const DeviceEntry& each) { return !board.is_listed(each.address, step); });
    const TrueTime at = board.end_of(step);
    return [listed = std::move(listed), picked, at, snapshot = board.survey().at(at),
            troubles = troubles_at(board, step)] {
        if (snapshot.empty()) return report::json_text({{"totals", nullptr}, {"devices", report::Json::array()}});
        return document(listed, {listed, snapshot, at, troubles}, picked);
    };
}

}  // namespace punctual::page
