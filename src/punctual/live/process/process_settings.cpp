#include "punctual/live/process/process_settings.hpp"

#include <sched.h>
#include <sys/auxv.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

#include "punctual/net/files.hpp"

namespace punctual::live {
namespace {

/// The `sched_attr` of sched_setattr(2), which glibc 2.36 does not declare.
struct SchedulingAttributes {
    std::uint32_t size = sizeof(SchedulingAttributes);
    std::uint32_t policy = 0;
    std::uint64_t flags = 0;
    std::int32_t nice = 0;
    std::uint32_t priority = 0;
    std::uint64_t runtime_ns = 0;
    std::uint64_t deadline_ns = 0;
    std::uint64_t period_ns = 0;
};

// From Linux 6.12, a task that asks for short turns takes a core from one with long turns as soon as it wakes, and
// gets no greater share for it. Older kernels ignore the request, and a refusal only costs latency.
void ask_for_short_turns() {
    SchedulingAttributes attributes;
    if (syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0 || attributes.policy != SCHED_OTHER)
        return;
    attributes.runtime_ns = 100'000;
    syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace

void prepare_for_real_time() {
    rlimit descriptors{};
    getrlimit(RLIMIT_NOFILE, &descriptors);
    descriptors.rlim_cur = descriptors.rlim_max;
    setrlimit(RLIMIT_NOFILE, &descriptors);
    ask_for_short_turns();
}

std::filesystem::path installed_program() {
    return std::filesystem::absolute(
        reinterpret_cast<const char*>(getauxval(AT_EXECFN)));  // NOLINT(performance-no-int-to-ptr)
}

std::size_t usable_cores() {
    cpu_set_t cores;
    net::require_success(sched_getaffinity(0, sizeof cores, &cores) == 0, "sched_getaffinity");
    return static_cast<std::size_t>(CPU_COUNT(&cores));
}

}  // namespace punctual::live
