#include "punctual/gateway/carried_commands.hpp"

#include "punctual/core/status_timing.hpp"
#include "punctual/gateway/stored_format.hpp"

namespace punctual {
namespace {

// From a command's outcome until its row is stored, if the first two gateways that are asked fail.
constexpr Duration writing_time = 2s;
// By then a controller has the outcome of every command that is as old, whatever its deadline.
constexpr Duration longest_outcome = 5s + timing::receipt_wait;
// That many still fit a batch.
constexpr std::size_t full_page = 4096;
constexpr const char* page_prefix = "carried/";

}  // namespace

CarriedCommands::CarriedCommands(Instant now, const Notes& notes, const Ports& ports) : ports_(ports) {
    for (const auto& [name, note] : notes) {
        if (!name.starts_with(page_prefix)) continue;
        Page& page = pages_[name];
        using Rows = std::vector<wire::HistoryRow>;
        for (wire::HistoryRow& row : from_note<Rows>(note).value_or(Rows{}))
            page.push_back(keep({.forget_at = now + longest_memory, .row = std::move(row)}));
    }
}

CarriedCommands::Commands::iterator CarriedCommands::keep(Carried command) {
    const std::pair key(command.row.flow, command.row.serial);
    return commands_.emplace(key, std::move(command));
}

void CarriedCommands::add(Instant now, const Clients::Client& issuer, const FlowSpec& flow, wire::HistoryRow row) {
    wire::CarriedCommand command{issuer.hello ? issuer.hello->controller : 0, flow.deadline + timing::receipt_wait,
                                 std::move(row), issuer.clock.latest_there(now)};
    send_to_peers(now, command);
    add_copy(now, std::move(command));
}

void CarriedCommands::add_copy(Instant now, wire::CarriedCommand command) {
    if (is_closed_) unsaved_.push_back(command);
    new_page_.push_back(keep({.controller = command.controller,
                              .sent_by = command.sent_by,
                              .forget_at = now + command.outcome_within + writing_time,
                              .store_at = now + longest_outcome + writing_time,
                              .row = std::move(command.row)}));
    if (new_page_.size() == full_page) save_new_page();
}

void CarriedCommands::learn(Instant now, const wire::HistoryRow& row) {
    learnt_.push_back(keep({.forget_at = now + longest_memory, .has_row = true, .row = row}));
}

const Payload* CarriedCommands::payload_of(FlowId flow, Serial serial) const {
    const auto [first, end] = commands_.equal_range({flow, serial});
    return first != end ? &std::prev(end)->second.row.payload : nullptr;
}

wire::KnownCommands CarriedCommands::answer(const wire::CommandsWanted& wanted) const {
    wire::KnownCommands known;
    for (auto next = commands_.lower_bound({wanted.flow, wanted.first});
         next != commands_.end() && next->first <= std::pair(wanted.flow, wanted.last); ++next)
        known.rows.push_back(next->second.row);
    return known;
}

void CarriedCommands::send_to_peers(Instant now, const wire::CarriedCommand& command) {
    std::size_t sent = 0;
    // A peer that does not hear the controller stores the command at once, and so is the last resort.
    for (const bool must_hear : {true, false}) {
        for (const Ring::Member& peer : ports_.ring.others()) {
            const bool hears =
                std::ranges::count(peer.pong.controllers, command.controller, &wire::HeardController::instance) > 0;
            if (!peer.link || (must_hear && !(hears && peer.answers(now)))) continue;
            ports_.ring.send(peer, command);
            ports_.wire.flush(*peer.link);
            if (++sent == home_disks - 1) break;
        }
        if (sent > 0) return;
    }
}

void CarriedCommands::save_new_page() {
    std::size_t place = 0;
    while (pages_.contains(page_prefix + std::to_string(place))) ++place;
    const std::string name = page_prefix + std::to_string(place);
    std::vector<std::reference_wrapper<const wire::HistoryRow>> rows;
    for (const Commands::iterator command : new_page_) rows.emplace_back(command->second.row);
    ports_.log.set_passing_note(name, to_note(rows));
    pages_[name] = std::exchange(new_page_, {});
}

void CarriedCommands::tick(Instant now) {
    // A note goes a beat after its last command, and so not before the batch that may have taken that over.
    std::erase_if(pages_, [this](const auto& page) {
        if (page.second.empty()) ports_.log.set_passing_note(page.first, {});
        return page.second.empty();
    });
    if (!new_page_.empty()) save_new_page();

    std::map<std::optional<std::uint64_t>, Instant> written;
    for (const Clients::Client& client : ports_.clients.all()) {
        if (client.listens(now)) written[client.hello->controller] = client.written_before;
    }
    const auto is_written = [&](const auto& command) {
        const auto issuer = written.find(command.controller);
        return issuer != written.end() && command.sent_by && *command.sent_by < issuer->second;
    };
    std::erase_if(unsaved_, is_written);
    for (auto& [name, page] : pages_) {
        std::vector<wire::HistoryRow> orphans;
        for (const Commands::iterator entry : page) {
            Carried& command = entry->second;
            if (command.has_row) continue;
            if (is_written(command)) {
                // Until then this gateway's disk may prove to have failed to take the row.
                command.has_row = now >= command.forget_at;
            } else if (!written.contains(command.controller) || now >= command.store_at) {
                command.has_row = true;
                orphans.push_back(command.row);
            }
        }
        forget_old(now, page);
        ports_.replicator.add(now, orphans, {});
    }
    forget_old(now, learnt_);
}

void CarriedCommands::close(Instant now) {
    tick(now);
    is_closed_ = true;
}

void CarriedCommands::forget_old(Instant now, Page& page) {
    std::erase_if(page, [&](Commands::iterator entry) {
        const bool is_over = entry->second.has_row && now >= entry->second.forget_at;
        if (is_over) commands_.erase(entry);
        return is_over;
    });
}

}  // namespace punctual
