#pragma once

#include "controller/bench.hpp"
#include "punctual/mesh/ends/sending_diary.hpp"

namespace punctual::controller_test {

/// The part of a real device that keeps one flow's `SendingLog`, with its flash.
class FakeSensor final : private BootCounter {
public:
    /// Restarts it, unless its next serial is this one.
    void go_on_at(Instant now, const FlowSpec& flow, Serial next) {
        if (next_ == next) return;
        next_ = next;
        first_ = next - next % serial_block;
        blocks_.emplace(static_cast<BootCounter&>(*this));
        note_.emplace(now, static_cast<BootCounter&>(*this), *blocks_);
        // A device's first block is 1, and the bench's is 0.
        diary_.emplace(now, flow, first_ + serial_block, *note_);
    }
    void on_reading(Instant now) {
        diary_->review(now);
        diary_->on_reading(now);
        ++*next_;
    }
    SendingLog tell(Instant now) {
        diary_->review(now);
        SendingLog log = diary_->tell(now);
        if (log.start) log.start->serial = first_;
        return log;
    }

private:
    [[nodiscard]] std::uint64_t read() const override { return count_; }
    void write(std::uint64_t value) override { count_ = value; }
    [[nodiscard]] std::uint64_t read_note() const override { return noted_; }
    void write_note(std::uint64_t value) override { noted_ = value; }

    std::uint64_t count_ = 0;
    std::uint64_t noted_ = 0;
    Serial first_ = 0;
    std::optional<Serial> next_;
    std::optional<mesh::Blocks> blocks_;
    std::optional<mesh::BurstNote> note_;
    std::optional<mesh::SendingDiary> diary_;
};

/// A bench whose pressure sensor can report when it sent its readings.
class SensorBench : public Bench {
public:
    void sample(FlowId flow, std::optional<Duration> delay = 10ms) {
        if (flow == pressure) sensor().on_reading(now);
        Bench::sample(flow, delay);
    }
    void admit(Seat& seat, FlowId flow) {
        for (int i = 0; flow == pressure && i < 400 && seat.state(flow) != FlowState::admitted; ++i) {
            sample(flow);
            run_for(1s);
        }
        Bench::admit(seat, flow);
    }
    void report() {
        Proof proof{.flow = pressure, .next_serial = next_serial[pressure], .sent_after = now, .path = PathReport{}};
        proof.sending = sensor().tell(now);
        tell(wire::Evidence{.proofs = {proof}});
    }
    /// It has lost power, and starts again.
    void restart_sensor() {
        next_serial[pressure] += serial_block - next_serial[pressure] % serial_block;
        sensor();
    }

    std::optional<Duration> own_period;  ///< In the sensor's own file as it starts, if that is not the list's.

private:
    FakeSensor& sensor() {
        FlowSpec spec = directory.flows[number(pressure)].spec;
        spec.period = own_period.value_or(spec.period);
        sensor_.go_on_at(now, spec, next_serial[pressure]);
        return sensor_;
    }

    FakeSensor sensor_;
};

}  // namespace punctual::controller_test
