#pragma once

#include <asio/post.hpp>
#include <asio/steady_timer.hpp>
#include <asio/write.hpp>
#include <vector>

#include "punctual/core/time.hpp"
#include "punctual/net/link.hpp"
#include "punctual/net/machine_clock.hpp"

namespace punctual::net {

/// A Link over any Asio stream.
template <class Stream>
class StreamLink final : public Link {
public:
    /// For a stream that buffers, such as TLS: whether it has input that a read would start on. It must not block.
    using HoldsInput = bool (*)(Stream&);
    /// Gives the reason if the link must end.
    using Check = std::function<std::optional<std::string>()>;

    explicit StreamLink(std::shared_ptr<Stream> stream, std::optional<Identity> peer = std::nullopt,
                        HoldsInput holds_input = nullptr)
        : state_(std::make_shared<State>(std::move(stream), holds_input)), peer_(std::move(peer)) {}
    StreamLink(const StreamLink&) = delete;
    StreamLink& operator=(const StreamLink&) = delete;
    ~StreamLink() override { state_->close(); }

    void start(Handlers handlers) override { state_->start(std::move(handlers)); }
    void send(ByteView message) override { state_->send(message); }
    void flush() override { state_->write(); }
    [[nodiscard]] std::size_t backlog() const override { return state_->backlog(); }
    [[nodiscard]] std::optional<Identity> peer() const override { return peer_; }

    /// Makes the check once a period, from `start` until the link ends. Call it before `start`.
    void watch(Duration period, Check check) { state_->watch(period, std::move(check)); }
    /// Control messages pass between the two ends' transports, in order with the others, and no user of a link sees
    /// them.
    void send_control(ByteView message) { state_->send(message, control_bit); }
    void on_control(const std::function<void(ByteView)>& handler) { state_->on_control = handler; }
    /// Closes it, and calls `on_close` before it returns.
    void end(const std::string& reason) { std::shared_ptr(state_)->fail(reason); }

private:
    /// Marks one in its length.
    static constexpr std::size_t control_bit = std::size_t{1} << 31;
    /// A certificate and a century's worth of authorities.
    static constexpr std::size_t max_control_bytes = std::size_t{64} << 10;

    /// Lives on until the operations in flight have ended.
    class State : public std::enable_shared_from_this<State> {
    public:
        State(std::shared_ptr<Stream> stream, HoldsInput holds_input)
            : stream_(std::move(stream)), holds_input_(holds_input), check_timer_(stream_->get_executor()) {}

        void watch(Duration period, Check check) {
            check_period_ = period;
            check_ = std::move(check);
        }

        void start(Handlers handlers) {
            handlers_ = std::move(handlers);
            if (check_) check_later();
            read();
        }

        void send(ByteView message, std::size_t mark = 0) {
            if (closed_ || overflowed_) return;
            overflowed_ = message.size() > max_message_bytes || backlog() + message.size() > max_backlog_bytes;
            if (overflowed_) return later([](State& state) { state.fail("too much is waiting to be sent"); });
            if (gathered_.empty() && writing_.empty()) later([](State& state) { state.write(); });
            put_uint(gathered_, message.size() | mark, length_bytes);
            gathered_.insert(gathered_.end(), message.begin(), message.end());
        }

        void write() {
            if (closed_ || gathered_.empty() || !writing_.empty()) return;
            writing_.swap(gathered_);
            // A failed write is left for the read to find, after whatever the other end had still sent.
            asio::async_write(*stream_, asio::buffer(writing_),
                              [self = this->shared_from_this()](std::error_code /*error*/, std::size_t /*count*/) {
                                  self->writing_.clear();
                                  self->write();
                              });
        }

        void close() {
            closed_ = true;
            std::error_code ignored;
            stream_->lowest_layer().close(ignored);
        }

        void fail(const std::string& reason) {
            if (closed_) return;
            close();
            if (handlers_.on_close) handlers_.on_close(reason);
        }

        [[nodiscard]] std::size_t backlog() const { return gathered_.size() + writing_.size(); }

        std::function<void(ByteView)> on_control;

    private:
        static constexpr std::size_t length_bytes = 4;
        /// After handing messages over for this long, a link lets the loop write their answers and serve its timers.
        static constexpr Duration longest_turn = 100us;

        void later(void (*work)(State&)) {
            asio::post(stream_->get_executor(), [self = this->shared_from_this(), work] { work(*self); });
        }

        void check_later() {
            check_timer_.expires_after(check_period_);
            check_timer_.async_wait([weak = this->weak_from_this()](std::error_code /*error*/) {
                const auto self = weak.lock();
                if (!self || self->closed_) return;
                if (const auto reason = self->check_()) return self->fail(*reason);
                self->check_later();
            });
        }

        void read() {
            stream_->async_read_some(asio::buffer(incoming_) + filled_,
                                     [self = this->shared_from_this()](std::error_code error, std::size_t count) {
                                         if (error) return self->fail(error.message());
                                         self->take(count);
                                     });
        }

        void take(std::size_t count) {
            filled_ += count;
            // TLS gives one record for each read. With one a turn, the busiest of a loop's links would fall behind.
            std::error_code error;
            while (!closed_ && !error && holds_input_ != nullptr && filled_ < incoming_.size() &&
                   holds_input_(*stream_)) {
                filled_ += stream_->read_some(asio::buffer(incoming_) + filled_, error);
            }
            read_error_ = error == asio::error::would_block ? std::error_code() : error;
            hand_over();
        }

        void hand_over() {
            const MachineTime turn_ends = machine_now() + longest_turn;
            const auto go_on_later = [this] { later([](State& state) { state.hand_over(); }); };
            ByteView rest = view(incoming_).first(filled_).subspan(handed_);
            while (!closed_ && rest.size() >= length_bytes) {
                const std::size_t marked = ByteReader(rest).take_uint(length_bytes);
                const bool is_control = on_control && marked >= control_bit;
                const std::size_t length = is_control ? marked - control_bit : marked;
                if (length > (is_control ? max_control_bytes : max_message_bytes))
                    return fail("the other end sent an oversized message");
                if (rest.size() < length_bytes + length) break;
                const ByteView message = rest.subspan(length_bytes, length);
                rest = rest.subspan(length_bytes + length);
                handed_ += length_bytes + length;
                try {
                    (is_control ? on_control : handlers_.on_message)(message);
                } catch (...) {
                    // The loop may be run again, and then this goes on with the next message.
                    go_on_later();
                    throw;
                }
                if (!rest.empty() && machine_now() > turn_ends) return go_on_later();
            }
            if (read_error_) fail(read_error_.message());
            if (closed_) return;
            const bool was_full = filled_ == incoming_.size();
            std::memmove(incoming_.data(), rest.data(), rest.size());
            filled_ = rest.size();
            handed_ = 0;
            // Grows for a busy link up to a point, and beyond that only for one long message.
            if (was_full && (incoming_.size() < 65536 || filled_ == incoming_.size())) {
                incoming_.resize(2 * incoming_.size());
            }
            write();
            read();
        }

        std::shared_ptr<Stream> stream_;
        HoldsInput holds_input_;
        Check check_;
        Duration check_period_{};
        asio::steady_timer check_timer_;
        Handlers handlers_;
        std::vector<std::uint8_t> incoming_ = std::vector<std::uint8_t>(1024);
        std::size_t filled_ = 0;
        std::size_t handed_ = 0;      ///< Of those bytes, the ones whose messages have been handed over.
        std::error_code read_error_;  ///< What came after those bytes.
        std::vector<std::uint8_t> gathered_;
        std::vector<std::uint8_t> writing_;
        bool overflowed_ = false;
        bool closed_ = false;
    };

    std::shared_ptr<State> state_;
    std::optional<Identity> peer_;
};

}  // namespace punctual::net
