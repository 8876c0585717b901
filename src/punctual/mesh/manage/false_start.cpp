#include "punctual/mesh/manage/false_start.hpp"

namespace punctual::mesh {
namespace {

/// With fewer late devices than one in so many, patches fit them in sooner.
constexpr std::size_t late_share = 5;
/// Over the time that a device takes from its start to its first ask, so that a chain is not cut short.
constexpr Duration arrivals_end_after = 1500ms;
constexpr Duration longest_wait = 15s;

}  // namespace

void FalseStart::on_report(Instant now, Address device, DeviceReport::Purpose purpose) {
    const bool is_survey = purpose == DeviceReport::Purpose::survey;
    if (!is_survey && purpose != DeviceReport::Purpose::ask) return;
    if (!took_part_.try_emplace(device, is_survey).second || is_survey) return;
    ++late_;
    first_late_at_ = std::min(first_late_at_, now);
    last_late_at_ = now;
}

FalseStart::Verdict FalseStart::verdict(Instant now, std::size_t listed_devices) const {
    if (late_ * late_share <= took_part_.size()) return Verdict::go_on;
    const bool more_may_come = took_part_.size() < listed_devices &&
                               now < std::min(last_late_at_ + arrivals_end_after, first_late_at_ + longest_wait);
    return more_may_come ? Verdict::wait : Verdict::start_again;
}

}  // namespace punctual::mesh
