#include "punctual/gateway/carried_commands.hpp"

#include "punctual/core/status_timing.hpp"

namespace punctual {
namespace {

// From a command's outcome until its row is stored, if the first two gateways that are asked fail.
constexpr Duration writing_time = 2s;
// For each client. That many still fit a batch.
constexpr std::size_t most_commands = 16'384;

}  // namespace

void CarriedCommands::add(Instant now, LinkId client, const FlowSpec& flow, wire::HistoryRow row) {
    std::deque<Carried>& commands = by_client_[client];
    if (commands.size() == most_commands) commands.pop_front();
    commands.push_back({now + flow.deadline + timing::receipt_wait + writing_time, std::move(row)});
}

std::vector<wire::HistoryRow> CarriedCommands::take_orphans(Instant now, Clients& clients) {
    for (auto& [link, commands] : by_client_) {
        if (const Clients::Client* client = clients.find(link); client != nullptr && client->listens(now)) {
            while (!commands.empty() && commands.front().forget_at < client->heard_at) commands.pop_front();
            continue;
        }
        std::vector<wire::HistoryRow> rows;
        for (Carried& command : commands) rows.push_back(std::move(command.row));
        by_client_.erase(LinkId{link});
        return rows;
    }
    return {};
}

}  // namespace punctual
