#include "punctual/host/reserved_boot_counter.hpp"

#include <fmt/core.h>

#include <stdexcept>
#include <utility>

#include "punctual/host/log_line.hpp"

namespace punctual::host {

void ReservedBootCounter::write(std::uint64_t value) {
    if (value <= value_) return;
    if (given_back_) throw std::runtime_error("the boot counter has been left to the next start");
    value_ = value;
    renew();
}

void ReservedBootCounter::renew() {
    const std::uint64_t wanted = value_ + (giving_back_ ? 0 : reserve);
    if (idle() && safe_ != wanted) store(wanted);
}

bool ReservedBootCounter::give_back() {
    if (!std::exchange(giving_back_, true)) ++value_;
    if (!idle()) return false;
    given_back_ = safe_ == value_;
    if (!given_back_ && !failed_) renew();
    return given_back_;
}

void ReservedBootCounter::take_back() {
    giving_back_ = given_back_ = false;
    renew();
}

bool ReservedBootCounter::idle() {
    if (!storing_.valid()) return true;
    if (storing_.wait_for(0s) != std::future_status::ready) return false;
    try {
        safe_ = storing_.get();
        failed_ = false;
    } catch (const std::exception& error) {
        if (!std::exchange(failed_, true)) log_line(fmt::format("its boot counter can't be stored: {}", error.what()));
    }
    return true;
}

void ReservedBootCounter::store(std::uint64_t value) {
    safe_.reset();
    storing_ = std::async(std::launch::async, [this, value] {
        stored_.write(value);
        return value;
    });
}

}  // namespace punctual::host
