#include "punctual/host/reserved_boot_counter.hpp"

#include <stdexcept>
#include <utility>

namespace punctual::host {

void ReservedBootCounter::write(std::uint64_t value) {
    if (value <= value_) return;
    value_ = value;
    renew();
}

void ReservedBootCounter::renew() {
    const std::uint64_t wanted = value_ + (giving_back_ ? 0 : reserve);
    if (!given_back_ && idle() && safe_ != wanted) store(wanted);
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
    } catch (const std::exception&) {
        failed_ = true;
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
