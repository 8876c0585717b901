#include "punctual/python/device.hpp"

#include <pybind11/stl.h>
#include <unistd.h>

#include <future>
#include <mutex>
#include <thread>

#include "punctual/client/access.hpp"
#include "punctual/client/device_client.hpp"
#include "punctual/client/flow_choice.hpp"
#include "punctual/plant/words.hpp"
#include "punctual/python/records.hpp"

namespace punctual::python {
namespace {

/// A valve obeys on the device's thread, by setting what Python reads as its output. So a receipt is never sent for a
/// command that still waits for Python.
class DeviceThread final : private DeviceListener {
public:
    explicit DeviceThread(const std::string& file) {
        const client::DeviceSetup setup = client::read_device_setup(file);
        const client::Access access = client::read_access(std::filesystem::absolute(file).parent_path());
        device_.emplace(loop_, file, client::air_connector(loop_, access), static_cast<DeviceListener&>(*this));
        lists_ = {
            .devices = {setup.device}, .flows = setup.flows, .ranges = setup.ranges, .instruments = setup.instruments};
        for (const FlowEntry& flow : lists_.flows) device_->open(flow.spec.id);
        thread_ = std::thread([this] { serve(); });
    }
    ~DeviceThread() override { close(); }  // NOLINT(bugprone-exception-escape): joining another thread does not fail.

    /// The child of a fork has no thread to end.
    [[nodiscard]] bool is_inherited() const { return getpid() != process_; }
    void close() {
        if (is_inherited() || !thread_.joinable()) return;
        loop_.stop();
        thread_.join();
        device_.reset();
    }

    [[nodiscard]] py::list flows() const {
        py::list made;
        for (const FlowEntry& flow : lists_.flows)
            made.append(
                to_python(ListedFlow{flow.name, flow.loop, lists_.devices[0].name, format_of(lists_, flow.spec.id)}));
        return made;
    }
    [[nodiscard]] double first_wait() const {
        Duration longest{};
        for (const FlowEntry& flow : lists_.flows) {
            if (flow.spec.direction == Direction::up) longest = std::max(longest, wait_at_start(flow.spec));
        }
        return to_seconds(longest);
    }

    void send(const std::string& name, const std::vector<double>& numbers, std::uint8_t status) {
        const FlowId flow = flow_going(Direction::up, name);
        // The limits in the device's file may be out of date, so only the plant's lists make a reading a fault.
        const Payload payload =
            format_of({.flows = lists_.flows, .instruments = lists_.instruments}, flow).pack(numbers, status);
        // The reading's age counts from the thread's `send`, so that must be within this call.
        const auto task =
            std::make_shared<std::packaged_task<void()>>([this, flow, payload] { device_->send(flow, payload); });
        std::future<void> sent = task->get_future();
        loop_.post([task] { (*task)(); });
        while (sent.wait_for(20ms) != std::future_status::ready) require_running();
        sent.get();
    }
    [[nodiscard]] py::object output(const std::string& name) {
        const FlowId flow = flow_going(Direction::down, name);
        std::unique_lock lock(mutex_);
        const Output output = outputs_[flow];
        lock.unlock();
        return to_python(format_of(lists_, flow), output.payload, output.has_failed_safe);
    }

private:
    struct Output {
        Payload payload;
        bool has_failed_safe = false;
    };

    void serve() try { loop_.run(); } catch (const std::exception&) {
        const std::scoped_lock lock(mutex_);
        failure_ = std::current_exception();
    }
    void require_running() {
        if (is_inherited() || !thread_.joinable()) throw std::invalid_argument("the device has been closed");
        if (const std::scoped_lock lock(mutex_); failure_) std::rethrow_exception(failure_);
    }
    FlowId flow_going(Direction direction, const std::string& name) {
        require_running();
        const FlowEntry* flow = client::find_flow_named(lists_, name);
        if (flow == nullptr) throw std::invalid_argument(lists_.devices[0].name + " has no flow " + shown(name));
        if (flow->spec.direction == direction) return flow->spec.id;
        throw std::invalid_argument(shown(name) +
                                    (direction == Direction::up ? " carries commands" : " carries readings"));
    }

    void on_command(Instant /*now*/, FlowId flow, const Payload& payload) override {
        const std::scoped_lock lock(mutex_);
        outputs_[flow] = {payload};
    }
    void on_watchdog(Instant /*now*/, FlowId flow) override {
        const std::scoped_lock lock(mutex_);
        outputs_[flow].has_failed_safe = true;
    }
    void on_fail_safe(Instant /*now*/, FlowId flow, const Payload& payload) override {
        const std::scoped_lock lock(mutex_);
        outputs_[flow] = {payload, true};
    }

    pid_t process_ = getpid();
    Directory lists_;
    std::mutex mutex_;  ///< Guards the next two.
    std::map<FlowId, Output> outputs_;
    std::exception_ptr failure_;
    net::Loop loop_;
    std::optional<client::DeviceClient> device_;
    std::thread thread_;
};

struct EndDevice {
    void operator()(DeviceThread* device) const {
        if (!device->is_inherited()) std::default_delete<DeviceThread>()(device);
    }
};

}  // namespace

void bind_device(py::module_& module) {
    py::class_<DeviceThread, std::unique_ptr<DeviceThread, EndDevice>>(module, "Device")
        .def(py::init<const std::string&>())
        .def("close", &DeviceThread::close)
        .def("flows", &DeviceThread::flows)
        .def("first_wait", &DeviceThread::first_wait)
        .def("send", &DeviceThread::send)
        .def("output", &DeviceThread::output);
}

}  // namespace punctual::python
