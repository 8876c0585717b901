#include "punctual/controller/history/store_witness.hpp"

#include <algorithm>

namespace punctual::control {

void StoreWitness::on_pulse(Address gateway, const wire::Pulse& pulse) {
    const UtcTime date = pulse.date.value_or(UtcTime{});
    earlier_.largest_step = std::max(earlier_.largest_step, pulse.largest_step);
    if (pulse.mark) {
        marks_[gateway] = {*pulse.mark, date};
        second_hand_.erase(gateway);
        std::erase_if(earlier_.marks, [&](const wire::DatedMark& old) { return old.mark.address == gateway; });
    }
    for (const wire::StoreMark& mark : pulse.peers_marks) {
        // A peer that has gone back itself names earlier ones.
        wire::DatedMark& known = second_hand_[mark.address];
        if (std::tie(mark.start, mark.progress) > std::tie(known.mark.start, known.mark.progress)) known = {mark, date};
    }
}

bool StoreWitness::knows_of_restart() const {
    const auto has_restarted = [](const auto& entry) { return entry.second.mark.start > 0; };
    return std::ranges::any_of(marks_, has_restarted) || std::ranges::any_of(second_hand_, has_restarted);
}

void StoreWitness::testify(wire::Hello& hello) const {
    for (const auto* marks : {&marks_, &second_hand_}) {
        for (const auto& [address, dated] : *marks) hello.marks.push_back(dated.mark);
    }
    hello.seen = earlier_;
}

wire::StoresSeen StoreWitness::seen() const {
    wire::StoresSeen all{.largest_step = earlier_.largest_step};
    std::map<Address, int> counts;
    const auto add = [&](const wire::DatedMark& dated) {
        if (++counts[dated.mark.address] <= wire::most_marks_of_a_gateway) all.marks.push_back(dated);
    };
    for (const auto* marks : {&marks_, &second_hand_}) {
        for (const auto& [address, dated] : *marks) add(dated);
    }
    std::ranges::for_each(earlier_.marks, add);
    return all;
}

}  // namespace punctual::control
