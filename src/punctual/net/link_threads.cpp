#include "punctual/net/link_threads.hpp"

#include <boost/container/small_vector.hpp>
#include <boost/lockfree/spsc_queue.hpp>
#include <deque>
#include <thread>
#include <unordered_map>

namespace punctual::net {
namespace {

struct Parcel {
    enum class Kind : std::uint8_t { open, message, close };
    Kind kind = Kind::message;
    std::uint64_t link = 0;
    std::shared_ptr<Connection> to_open;
    /// Any frame fits without the heap, but a table of windows may not.
    boost::container::small_vector<std::uint8_t, 216> bytes;
};

/// From one thread to one other. When the ring is full, the producer keeps the rest, so that neither ever waits.
class Lane {
public:
    void push(const Parcel& parcel) {
        if (!overflow_.empty() || !ring_.push(parcel)) overflow_.push_back(parcel);
    }

    void push_overflow() {
        while (!overflow_.empty() && ring_.push(overflow_.front())) overflow_.pop_front();
    }

    template <class Take>
    void drain(const Take& take) {
        ring_.consume_all(take);
    }

private:
    boost::lockfree::spsc_queue<Parcel> ring_{2048};
    std::deque<Parcel> overflow_;
};

}  // namespace

class LinkThreads::Worker {
public:
    Lane outward;
    Lane inward;
    /// Only the owner's thread touches these. They are shared, as a handler may end its own link.
    std::unordered_map<std::uint64_t, std::shared_ptr<Link::Handlers>> handlers;

private:
    void work(const std::stop_token& stop) {
        while (!stop.stop_requested()) {
            outward.drain([this](const Parcel& parcel) { take(parcel); });
            loop_.poll();
            inward.push_overflow();
        }
    }

    void take(const Parcel& parcel) {
        if (parcel.kind == Parcel::Kind::open) return open(parcel.link, *parcel.to_open);
        const auto found = links_.find(parcel.link);
        if (found == links_.end()) return;
        if (parcel.kind == Parcel::Kind::message) return found->second->send(view(parcel.bytes));
        found->second->flush();
        links_.erase(found);
    }

    void open(std::uint64_t id, const Connection& connection) {
        const auto close = [this, id](const std::string& /*reason*/) {
            inward.push({.kind = Parcel::Kind::close, .link = id});
            links_.erase(id);
        };
        const auto pass_on = [this, id](ByteView message) {
            inward.push({.link = id, .bytes = {message.begin(), message.end()}});
        };
        (links_[id] = connection.link_on(loop_))->start({pass_on, close});
    }

    Loop loop_;
    std::unordered_map<std::uint64_t, std::unique_ptr<Link>> links_;
    std::jthread thread_{[this](const std::stop_token& stop) { work(stop); }};
};

class LinkThreads::Stub final : public Link {
public:
    Stub(Worker& worker, std::uint64_t id, Connection connection)
        : worker_(worker),
          id_(id),
          peer_(connection.peer),
          unopened_(std::make_shared<Connection>(std::move(connection))) {}
    Stub(const Stub&) = delete;
    Stub& operator=(const Stub&) = delete;

    ~Stub() override {
        worker_.handlers.erase(id_);
        worker_.outward.push({.kind = Parcel::Kind::close, .link = id_});
    }

    void start(Handlers handlers) override {
        worker_.handlers[id_] = std::make_shared<Handlers>(std::move(handlers));
        worker_.outward.push({.kind = Parcel::Kind::open, .link = id_, .to_open = std::move(unopened_)});
    }

    void send(ByteView message) override {
        worker_.outward.push({.link = id_, .bytes = {message.begin(), message.end()}});
    }

    void flush() override {}
    [[nodiscard]] std::size_t backlog() const override { return 0; }
    [[nodiscard]] std::optional<Identity> peer() const override { return peer_; }

private:
    Worker& worker_;
    std::uint64_t id_;
    std::optional<Identity> peer_;
    std::shared_ptr<Connection> unopened_;
};

LinkThreads::LinkThreads(std::size_t count) {
    while (workers_.size() < count) workers_.push_back(std::make_unique<Worker>());
}

LinkThreads::~LinkThreads() = default;

std::unique_ptr<Link> LinkThreads::adopt(Connection connection) {
    ++adopted_;
    return std::make_unique<Stub>(*workers_[adopted_ % workers_.size()], adopted_, std::move(connection));
}

void LinkThreads::poll() {
    for (const auto& worker : workers_) {
        worker->outward.push_overflow();
        worker->inward.drain([&](const Parcel& parcel) {
            const auto found = worker->handlers.find(parcel.link);
            if (found == worker->handlers.end()) return;
            const auto handlers = found->second;
            if (parcel.kind == Parcel::Kind::close) return handlers->on_close("closed");
            handlers->on_message(view(parcel.bytes));
        });
    }
}

}  // namespace punctual::net
