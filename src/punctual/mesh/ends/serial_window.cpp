#include "punctual/mesh/ends/serial_window.hpp"

#include "punctual/mesh/frame/occasions.hpp"

namespace punctual::mesh {
namespace {

constexpr Serial tries_a_forecast = 2;
constexpr Serial most_misdated = 4;

}  // namespace

void SerialWindow::learn(Serial serial) {
    if (serial > latest_ + tries_a_message * serial_block) left_ = latest_;
    latest_ = std::max(latest_, serial);
}

void SerialWindow::on_heard(Serial serial, Instant sent) {
    heard_ = {serial, sent};
    // A proof's seal covers its time, so it may show that the serials have gone back.
    if (serial < next_to_come_ && sent > highest_came_at_ + Occasions::most_gain) next_to_come_ = serial;
}

bool SerialWindow::can_be_from(Instant now, Serial serial, Instant sent) {
    if (serial < next_to_come_) return sent <= highest_came_at_;
    next_to_come_ = serial + 1;
    highest_came_at_ = now;
    return true;
}

std::optional<Serial> SerialWindow::find(const Message& message, const Contents& contents, const FlowSpec& flow,
                                         Instant sent) const {
    const Serial span = message.serial_span();
    const Serial lowest = back_by(message.brief ? most_overtakers : serial_block);
    const std::optional<Serial> serial = contents.serial_from(lowest);
    const auto is_among = [&](Serial first, Serial tries) {
        return serial && *serial - first < tries * span && *serial % span == message.serial;
    };
    Serial tries = tries_a_message;
    if (message.kind == Kind::proof && message.serial == 0) {
        // A valve that has had no command since it started is at serial 0, however far its controller is.
        if (contents.is_of(0)) return 0;
        --tries;
    }
    // A receipt may have been on its way as the next controller's opening passed.
    if (flow.direction == Direction::down) {
        for (const Serial first : {heard_ ? heard_->serial : 0, left_ - left_ % span}) {
            const Serial behind = first + (message.serial - first) % span;
            if (contents.is_of(behind)) return behind;
            --tries;
        }
    }
    if (message.brief && heard_ && sent > heard_->sent) {
        const std::array paces{flow.min_period, flow.period};
        for (const Duration pace : std::span(paces).first(may_burst(flow) ? 2 : 1)) {
            const Serial forecast = heard_->serial + static_cast<Serial>((sent - heard_->sent) / pace);
            if (forecast + span <= lowest + tries * span) continue;
            if (is_among(forecast - span, tries_a_forecast)) return serial;
            tries -= tries_a_forecast;
        }
    }
    return is_among(lowest, tries) ? serial : std::nullopt;
}

std::optional<Serial> SerialWindow::guess(const Message& reading, Instant sent) const {
    if (astray_) return std::nullopt;
    Serial lowest = back_by(reading.brief ? most_overtakers : serial_block / 2);
    // One that set out after the last that was heard is behind it only by the error of their ages.
    if (reading.brief && heard_ && sent > heard_->sent)
        lowest = std::max(lowest, heard_->serial - std::min(heard_->serial, most_misdated));
    return lowest + (reading.serial - lowest) % reading.serial_span();
}

bool SerialWindow::is_plausible(const Contents& contents) const {
    const std::optional<Serial> serial = contents.serial_from(back_by(serial_block));
    return serial && *serial < latest_ + tries_a_message * serial_block;
}

}  // namespace punctual::mesh
