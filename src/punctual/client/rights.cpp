#include "punctual/client/rights.hpp"

#include <fmt/core.h>

#include <array>

#include "punctual/client/controller_client.hpp"
#include "punctual/plant/plant.hpp"
#include "punctual/plant/words.hpp"

namespace punctual::client {
namespace {

struct RightWords {
    bool Permit::*granted;
    std::string_view deed;
    std::string_view option;
};

constexpr std::array<RightWords, 3> right_words{{{&Permit::may_command, "command valves", "--command"},
                                                 {&Permit::may_take_over, "take valves over", "--take-over"},
                                                 {&Permit::may_configure, "change the plant", "--configure"}}};

}  // namespace

std::string refusal_of(Right right) { return fmt::format("may not {}", right_words.at(number(right)).deed); }

std::string lack_of(Right right, const net::Identity& client) {
    const RightWords& words = right_words.at(number(right));
    if (client.permit().*words.granted) return {};
    return fmt::format("{} {}: `punctual credential NAME {}` makes a client that may", shown(client.name),
                       refusal_of(right), words.option);
}

void require_right(Right right, const Access& access) {
    const std::string lack = lack_of(right, net::identity_of(access.credential));
    if (lack.empty()) return;
    net::Loop loop;
    ControllerClient plant(loop, access, {.role = ControllerRole::observer});
    loop.run_until([&] { return (plant.directory().version > 0 && plant.has_newest_lists()) || plant.unreachable(); },
                   2s);
    plant.report_refusal(refusal_of(right));
    plant.finish();
    throw BadInput(lack);
}

void require_command_right(const Access& access) { require_right(Right::command, access); }

}  // namespace punctual::client
