#include "punctual/live/bench/cluster.hpp"

#include <algorithm>
#include <csignal>

#include "punctual/net/local_socket.hpp"

namespace punctual::live {

Cluster::Cluster(net::Loop& loop, std::vector<Part> parts, Handlers handlers)
    : loop_(loop), parts_(std::move(parts)), handlers_(std::move(handlers)), members_(parts_.size()) {
    loop.on_signals({SIGCHLD}, [this] { reap(); });
}

// They all die at once, and only then is each waited for.
Cluster::~Cluster() {
    for (const Member& member : members_) {
        if (member.process) member.process->signal(SIGKILL);
    }
}

std::size_t Cluster::add(Part part) {
    parts_.push_back(std::move(part));
    members_.emplace_back();
    return parts_.size() - 1;
}

void Cluster::retire(std::size_t part) {
    members_[part].finishing = true;
    power_off({part});
}

void Cluster::load(std::size_t part) {
    Member& member = members_[part];
    if (member.process) return;
    auto [ours, theirs] = net::socket_pair();
    // A thousand scheduling groups would cost the kernel more than they gain.
    const bool is_device = parts_[part].kind == Part::Kind::devices;
    member.process = std::make_unique<ChildProcess>(
        parts_[part].command, theirs, is_device ? ChildProcess::Session::parents : ChildProcess::Session::own);
    member.link = net::local_link(loop_, std::move(ours));
    member.link->start({[this, part](ByteView bytes) { on_news(part, bytes); },
                        [&member](const std::string& /*reason*/) { member.link.reset(); }});
    member.loading = true;
    ++loading_;
    part_of_[member.process->id()] = part;
}

void Cluster::on_news(std::size_t part, ByteView bytes) {
    std::optional<News> news = decode_message<News>(bytes);
    if (!news) return;
    if (auto* tally = std::get_if<Tally>(&*news))
        std::erase_if(tally->drops, [](const DropCount& drops) { return drops.reason == unknown_value<DropReason>; });
    if (Member& member = members_[part]; std::holds_alternative<Ready>(*news)) {
        if (std::exchange(member.loading, false)) {
            --loading_;
        } else if (member.start) {
            order(part, *member.start);
        }
    }
    handlers_.on_news(*news);
}

void Cluster::power_on(std::size_t part, Start start) {
    if (members_[part].finishing) return;
    load(part);
    members_[part].powered = true;
    start.cues = parts_[part].cues;
    if (parts_[part].kind == Part::Kind::gateway) members_[part].start = start;
    order(part, start);
}

void Cluster::power_off(const std::vector<std::size_t>& parts) {
    for (const std::size_t part : parts) {
        if (members_[part].process) members_[part].process->signal(SIGKILL);
    }
    for (const std::size_t part : parts) {
        clear(members_[part]);
        members_[part].link.reset();
    }
}

void Cluster::clear(Member& member) {
    if (member.process) part_of_.erase(member.process->id());
    member.process.reset();
    if (std::exchange(member.loading, false)) --loading_;
    member.powered = member.frozen = false;
}

void Cluster::freeze(std::size_t part, bool frozen) {
    Member& member = members_[part];
    if (member.powered && std::exchange(member.frozen, frozen) != frozen) {
        member.process->signal(frozen ? SIGSTOP : SIGCONT);
    }
}

void Cluster::order(std::size_t part, const Order& order) {
    std::optional<Start>& start = members_[part].start;
    if (const auto* faults = std::get_if<Faults>(&order); faults != nullptr && start) start->faults = *faults;
    if (net::Link* link = members_[part].link.get()) {
        send_message(*link, order);
        link->flush();
    }
}

void Cluster::finish(Part::Kind kind) {
    std::vector<std::size_t> chosen;
    for (std::size_t part = 0; part < parts_.size(); ++part) {
        if (parts_[part].kind != kind) continue;
        chosen.push_back(part);
        members_[part].finishing = true;
        if (members_[part].frozen) power_off({part});
        order(part, Finish{});
    }
    const auto gone = [this](std::size_t part) { return !members_[part].process && !members_[part].link; };
    loop_.run_until([&] { return std::ranges::all_of(chosen, gone); }, 5s);
    power_off(chosen);
}

void Cluster::reap() {
    while (const auto change = next_change()) {
        const auto found = part_of_.find(change->id);
        if (found == part_of_.end()) continue;
        const std::size_t part = found->second;
        Member& member = members_[part];
        if (change->kind != ChildChange::Kind::ended) {
            handlers_.on_frozen(part, change->kind == ChildChange::Kind::stopped);
            continue;
        }
        part_of_.erase(found);
        member.process->forget();
        member.processor_time = change->processor_time;
        clear(member);
        if (!member.finishing) handlers_.on_death(part, *change);
    }
}

std::size_t Cluster::own_memory_bytes(std::size_t part) const {
    return members_[part].process ? members_[part].process->own_memory_bytes() : 0;
}

}  // namespace punctual::live
