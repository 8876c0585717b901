#include "punctual/core/permit.hpp"

#include <fmt/format.h>

namespace punctual {

std::string to_text(const Permit& permit) {
    std::string text = "read";
    if (permit.may_command) text += ", command";
    if (permit.may_take_over) text += ", take over";
    if (permit.may_configure) text += ", configure";
    if (!permit.only.empty()) text += fmt::format("; only {}", fmt::join(permit.only, ", "));
    if (permit.until) text += "; until " + to_the_second(*permit.until);
    return text;
}

std::string to_the_second(UtcTime time) {
    const auto midnight = std::chrono::floor<std::chrono::days>(time);
    const std::chrono::year_month_day day{midnight};
    const std::chrono::hh_mm_ss clock{time - midnight};
    return fmt::format("{:04}-{:02}-{:02}T{:02}:{:02}:{:02}Z", int{day.year()}, unsigned{day.month()},
                       unsigned{day.day()}, clock.hours().count(), clock.minutes().count(), clock.seconds().count());
}

}  // namespace punctual
