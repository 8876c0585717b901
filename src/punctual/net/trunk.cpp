#include "punctual/net/trunk.hpp"

#include <unordered_set>
#include <utility>

namespace punctual::net {
namespace {

/// The first byte of a message on a trunk. No protocol that a Switchboard serves begins a link with one of these.
enum class Signal : std::uint8_t { open = 0xF0, message, close };

using BranchNumber = std::uint32_t;
constexpr std::size_t header_bytes = 1 + sizeof(BranchNumber);
/// One for each address that a node can have.
constexpr std::size_t most_branches = 65'536;
/// An attempt to connect lasts while anyone waits for it, so one that hangs must not go on getting new callers.
constexpr Duration joinable_attempt = 3s;

std::optional<Signal> signal_of(ByteView message) {
    if (message.size() < header_bytes) return std::nullopt;
    const Signal signal{message[0]};
    return signal >= Signal::open && signal <= Signal::close ? std::optional(signal) : std::nullopt;
}

}  // namespace

/// Either end of a trunk.
class Trunk : public std::enable_shared_from_this<Trunk> {
public:
    /// The calling end has no `board`.
    Trunk(Loop& loop, Switchboard* board) : loop_(loop), board_(board) {}

    void start(std::unique_ptr<Link> link) {
        link_ = std::move(link);
        peer_ = link_->peer();
        link_->start({[this](ByteView message) { shared_from_this()->on_message(message); },
                      [this](const std::string& reason) { shared_from_this()->end(reason); }});
    }

    std::unique_ptr<Link> open() {
        send(Signal::open, ++last_opened_);
        return std::make_unique<Branch>(shared_from_this(), last_opened_);
    }

    [[nodiscard]] bool is_up() const { return link_ != nullptr; }
    /// Why it is down; empty if it has yet to be up.
    [[nodiscard]] const std::string& failure() const { return failure_; }

    void end(const std::string& reason) {
        link_.reset();
        failure_ = reason;
        for (const auto& [number, handlers] : branches_) tell_closed(handlers, reason);
        if (board_ != nullptr) std::exchange(board_, nullptr)->trunks_.erase(this);
    }

    /// Told when the other end answers as no trunk's end does.
    std::function<void()> on_plain_listener;

private:
    using SharedHandlers = std::shared_ptr<Link::Handlers>;

    class Branch final : public Link {
    public:
        Branch(std::shared_ptr<Trunk> trunk, BranchNumber number) : trunk_(std::move(trunk)), number_(number) {}
        Branch(const Branch&) = delete;
        Branch& operator=(const Branch&) = delete;
        ~Branch() override { trunk_->close(number_); }  // NOLINT(bugprone-exception-escape): only if memory runs out.

        void start(Handlers handlers) override {
            trunk_->branches_[number_] = std::make_shared<Handlers>(std::move(handlers));
        }
        void send(ByteView message) override { trunk_->send(Signal::message, number_, message); }
        void flush() override {
            if (trunk_->link_) trunk_->link_->flush();
        }
        [[nodiscard]] std::size_t backlog() const override { return trunk_->link_ ? trunk_->link_->backlog() : 0; }
        [[nodiscard]] std::optional<Identity> peer() const override { return trunk_->peer_; }

    private:
        std::shared_ptr<Trunk> trunk_;
        BranchNumber number_;
    };

    void send(Signal signal, BranchNumber number, ByteView message = {}) {
        if (!link_) return;
        if (is_plain_) return link_->send(message);
        outgoing_.assign(1, static_cast<std::uint8_t>(signal));
        put_uint(outgoing_, number, sizeof number);
        outgoing_.insert(outgoing_.end(), message.begin(), message.end());
        link_->send(outgoing_);
    }

    void close(BranchNumber number) {
        branches_.erase(number);
        if (is_plain_) return end("closed");
        send(Signal::close, number);
        if (link_) link_->flush();
    }

    void on_message(ByteView message) {
        if (!std::exchange(has_heard_, true) && !signal_of(message)) begin_plainly();
        if (is_plain_) return hand_on(0, message);
        const std::optional<Signal> signal = signal_of(message);
        if (!signal) return end("the other end does not share a link");
        const auto number = static_cast<BranchNumber>(ByteReader(message.subspan(1)).take_uint(sizeof(BranchNumber)));
        if (signal == Signal::message) return hand_on(number, message.subspan(header_bytes));
        if (signal == Signal::close) return tell_closed(handlers_of(number), "closed");
        if (board_ == nullptr || branches_.contains(number) || branches_.size() == most_branches)
            return end("the other end opened a link that it may not");
        board_->on_link_(std::make_unique<Branch>(shared_from_this(), number));
    }

    void begin_plainly() {
        if (board_ == nullptr) return on_plain_listener();
        is_plain_ = true;
        board_->on_link_(std::make_unique<Branch>(shared_from_this(), 0));
    }

    void hand_on(BranchNumber number, ByteView message) {
        if (const SharedHandlers handlers = handlers_of(number)) handlers->on_message(message);
    }

    /// Each in a turn of its own, so that one handler's exception keeps no other from being told.
    void tell_closed(const SharedHandlers& handlers, const std::string& reason) {
        loop_.post([weak = std::weak_ptr(handlers), reason] {
            const SharedHandlers kept = weak.lock();
            if (kept && kept->on_close) std::exchange(kept->on_close, nullptr)(reason);
        });
    }

    /// Null if this end has closed that branch.
    [[nodiscard]] SharedHandlers handlers_of(BranchNumber number) const {
        const auto found = branches_.find(number);
        return found == branches_.end() ? nullptr : found->second;
    }

    Loop& loop_;
    Switchboard* board_;
    std::unique_ptr<Link> link_;
    std::optional<Identity> peer_;
    std::string failure_;
    /// The handlers are shared, as one may destroy its own branch.
    std::unordered_map<BranchNumber, SharedHandlers> branches_;
    BranchNumber last_opened_ = 0;
    bool has_heard_ = false;
    bool is_plain_ = false;  ///< The caller's link is no trunk, and passes through as branch 0.
    std::vector<std::uint8_t> outgoing_;
};

namespace {

/// An attempt to connect a trunk, and those who wait for its outcome.
struct TrunkAttempt {
    std::shared_ptr<Trunk> trunk;
    std::unique_ptr<Pending> connecting;
    std::unordered_set<Timer*> waiting;
    MachineTime began = machine_now();
};

class BranchAttempt final : public Pending {
public:
    /// Without an `attempt`, the trunk is up.
    BranchAttempt(Loop& loop, const std::shared_ptr<Trunk>& trunk, std::shared_ptr<TrunkAttempt> attempt,
                  OnConnect on_connect)
        : attempt_(std::move(attempt)),
          answer_(loop,
                  [weak = std::weak_ptr(trunk), on_connect = std::move(on_connect)] {
                      const std::shared_ptr<Trunk> kept = weak.lock();
                      on_connect(kept->is_up() ? kept->open() : nullptr, kept->failure());
                  }),
          trunk_(trunk) {
        attempt_ ? void(attempt_->waiting.insert(&answer_)) : answer_.set(machine_now());
    }
    ~BranchAttempt() override {
        if (attempt_) attempt_->waiting.erase(&answer_);
    }

private:
    std::shared_ptr<TrunkAttempt> attempt_;
    Timer answer_;
    std::shared_ptr<Trunk> trunk_;
};

/// What the copies of one connector share. It keeps no link or timer alive, so it may outlive the loop.
class TrunkCaller : public std::enable_shared_from_this<TrunkCaller> {
public:
    TrunkCaller(Loop& loop, Connector connector) : loop_(loop), connector_(std::move(connector)) {}

    std::unique_ptr<Pending> call(OnConnect on_connect) {
        if (listener_is_plain_) return connector_(std::move(on_connect));
        if (const auto trunk = trunk_.lock(); trunk && trunk->is_up())
            return std::make_unique<BranchAttempt>(loop_, trunk, nullptr, std::move(on_connect));
        std::shared_ptr<TrunkAttempt> attempt = attempt_.lock();
        if (!attempt || !attempt->trunk->failure().empty() || machine_now() > attempt->began + joinable_attempt)
            attempt_ = attempt = connect();
        return std::make_unique<BranchAttempt>(loop_, attempt->trunk, attempt, std::move(on_connect));
    }

private:
    std::shared_ptr<TrunkAttempt> connect() {
        auto attempt = std::make_shared<TrunkAttempt>(TrunkAttempt{std::make_shared<Trunk>(loop_, nullptr)});
        trunk_ = attempt->trunk;
        attempt->trunk->on_plain_listener = [self = shared_from_this()] { self->listener_is_plain_ = true; };
        attempt->connecting = connector_([&made = *attempt](std::unique_ptr<Link> link, const std::string& failure) {
            link ? made.trunk->start(std::move(link)) : made.trunk->end(failure);
            for (Timer* answer : made.waiting) answer->set(machine_now());
        });
        return attempt;
    }

    Loop& loop_;
    Connector connector_;
    std::weak_ptr<Trunk> trunk_;
    std::weak_ptr<TrunkAttempt> attempt_;
    bool listener_is_plain_ = false;
};

}  // namespace

Connector trunk_connector(Loop& loop, Connector connector) {
    return [caller = std::make_shared<TrunkCaller>(loop, std::move(connector))](OnConnect on_connect) {
        return caller->call(std::move(on_connect));
    };
}

Switchboard::Switchboard(Loop& loop, std::function<void(std::unique_ptr<Link>)> on_link)
    : loop_(loop), on_link_(std::move(on_link)) {}

Switchboard::~Switchboard() {  // NOLINT(bugprone-exception-escape): only if memory runs out.
    while (!trunks_.empty()) std::shared_ptr(trunks_.begin()->second)->end("closed");
}

void Switchboard::accept(std::unique_ptr<Link> link) {
    const auto trunk = std::make_shared<Trunk>(loop_, this);
    trunks_[trunk.get()] = trunk;
    trunk->start(std::move(link));
}

}  // namespace punctual::net
