#include "punctual/live/bench/lone_devices.hpp"

#include <deque>
#include <future>
#include <list>

#include "punctual/live/bench/parts.hpp"
#include "punctual/live/bench/plain_device.hpp"
#include "punctual/live/process/supervisor_link.hpp"

namespace punctual::live {
namespace {

constexpr Duration look_period = 1s;

struct ReadyDevice {
    Path setup_file;
    host::BootCounterFile boot_counter;
};

/// Some devices on a loop and a thread of their own, with one link to the air.
class DeviceThread {
public:
    /// `owner` is stopped if the thread fails, and runs `on_look` after each look at all of the devices.
    DeviceThread(net::Loop& owner, std::vector<ReadyDevice> devices, const client::Access& access,
                 std::function<void()> on_look)
        : owner_(owner), on_look_(std::move(on_look)), air_(client::air_connector(loop_, access)) {
        ended_ = std::async(std::launch::async, [this, ready = std::move(devices)]() mutable {
            try {
                run(ready);
            } catch (...) {
                owner_.stop();
                throw;
            }
        });
    }
    DeviceThread(const DeviceThread&) = delete;
    DeviceThread& operator=(const DeviceThread&) = delete;
    ~DeviceThread() { stop(); }

    void stop() { loop_.stop(); }
    /// Waits for the thread, and throws what ended it.
    void join() { ended_.get(); }
    /// What keeps a device from its radio, as of the last look. For the owner's thread.
    [[nodiscard]] const std::string& trouble() const { return trouble_; }

private:
    void run(std::vector<ReadyDevice>& ready) {
        std::list<PlainDevice> devices;
        for (ReadyDevice& each : ready)
            devices.emplace_back(loop_, each.setup_file, air_, client::DeviceOptions{}, std::move(each.boot_counter));
        // One file at a time: hundreds at once would make all devices miss their slots.
        auto next = devices.begin();
        std::string trouble;
        const net::Ticker looks(loop_, look_period / std::ssize(devices), [&] {
            next->follow_setup();
            if (next->device() != nullptr) trouble = std::max(trouble, next->device()->trouble());
            if (++next != devices.end()) return;
            next = devices.begin();
            owner_.post([this, found = std::exchange(trouble, {})] {
                trouble_ = found;
                on_look_();
            });
        });
        loop_.run();
    }

    net::Loop& owner_;
    std::function<void()> on_look_;
    std::string trouble_;
    net::Loop loop_;
    net::Connector air_;
    std::future<void> ended_;
};

}  // namespace

void run_devices(const std::vector<Path>& setup_files, const client::Access& access) {
    net::Loop loop;
    SupervisorLink alone(loop);
    // Each counter waits for the disk, so all are taken before any device has power.
    std::vector<std::vector<ReadyDevice>> shares(device_loops(setup_files.size()));
    for (std::size_t i = 0; const Path& file : setup_files) {
        const Address address = client::read_device_setup(file).device.address;
        shares[i++ % shares.size()].push_back(
            {file, host::BootCounterFile(host::boot_counter_path(file.parent_path(), address))});
    }

    std::deque<DeviceThread> threads;
    std::string last_trouble;
    const auto tell_trouble = [&] {
        const std::string trouble = std::ranges::max_element(threads, {}, &DeviceThread::trouble)->trouble();
        if (trouble != last_trouble) alone.tell(Notice{trouble.empty() ? "every device has its radio" : trouble});
        last_trouble = trouble;
    };
    for (std::vector<ReadyDevice>& share : shares) threads.emplace_back(loop, std::move(share), access, tell_trouble);
    alone.serve({});
    for (DeviceThread& thread : threads) thread.stop();
    for (DeviceThread& thread : threads) thread.join();
}

}  // namespace punctual::live
