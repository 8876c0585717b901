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
        troubles.add_mark(board.listing(flow, step).entry.spec.device, state.cause, state.blame);
    }
    for (const auto& [gateway, spells] : board.spells()) {
        if (const Spell* spell = board.spell(gateway, step); spell != nullptr && spell->lost())
            troubles.add_lost_gateway(gateway);
    }
    return troubles;
}

}  // namespace

std::string links_document(const Board& board, Board::Step wanted, std::optional<std::size_t> device) {
    const Board::Step step = std::clamp(wanted, board.first_step(), board.last_step());
    Directory listed{.devices = board.directory().devices};
    std::erase_if(listed.devices, [&](const DeviceEntry& each) { return !board.is_listed(each.address, step); });
    links::Snapshot snapshot = board.survey().at(board.end_of(step));
    if (snapshot.empty()) return report::json_text({{"totals", nullptr}, {"devices", report::Json::array()}});
    const links::Diagnosis diagnosis(listed, std::move(snapshot), board.end_of(step), troubles_at(board, step));
    const Names names(board.directory());
    report::Json devices = report::Json::array();
    if (device) {
        const Address address = board.directory().devices.at(*device).address;
        devices.push_back(to_json(diagnosis.device(address), names, links::Detail::all_links));
        return report::json_text({{"totals", ""}, {"devices", devices}});
    }
    const std::vector<links::Device> all = worst_first(listed, diagnosis);
    for (const links::Device& each : std::span(all).first(std::min(all.size(), most_devices)))
        devices.push_back(to_json(each, names, links::Detail::parent_link));
    return report::json_text({{"totals", totals(all)}, {"devices", devices}});
}

}  // namespace punctual::page
