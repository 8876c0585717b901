#include "punctual/store/mapped_index.hpp"

#include <poll.h>
#include <sqlite3.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <csignal>
#include <cstdint>
#include <tuple>

namespace punctual::sql {
namespace {

// These are of SQLite's format of the index. Its first three locks are for writing, checkpoints and recovery.
constexpr int region_bytes = 32 << 10;
constexpr int first_readers_lock = 3;
constexpr int fault_wait_ms = 100;

// NOLINTBEGIN(cppcoreguidelines-avoid-non-const-global-variables): a signal's handler gets no context.
sqlite3_io_methods plain_methods;
struct sigaction earlier_handler;
/// Where the regions lie that SQLite has lately used. Each write names its own again.
std::array<std::atomic<std::uintptr_t>, 256> regions;
std::atomic<std::size_t> regions_seen;
// NOLINTEND(cppcoreguidelines-avoid-non-const-global-variables)

void on_bus_error(int signal, siginfo_t* fault, void* /*context*/) {
    const auto address = reinterpret_cast<std::uintptr_t>(fault->si_addr);
    const auto holds_it = [&](std::uintptr_t start) { return start != 0 && address - start < region_bytes; };
    const int error = errno;
    if (fault->si_code == BUS_ADRERR && std::ranges::any_of(regions, holds_it)) {
        poll(nullptr, 0, fault_wait_ms);  // The access is tried again when this returns.
    } else {
        sigaction(signal, &earlier_handler, nullptr);
        std::ignore = raise(signal);
    }
    errno = error;
}

void remember(const volatile void* region) {
    const auto start = reinterpret_cast<std::uintptr_t>(region);
    if (std::find(regions.begin(), regions.end(), start) == regions.end())
        regions[regions_seen++ % regions.size()] = start;
}

/// Takes the page faults now, when they give an error and no signal.
bool is_backed(volatile void* region, bool for_writing) {
    remember(region);
    const int advice = for_writing ? MADV_POPULATE_WRITE : MADV_POPULATE_READ;
    // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): SQLite calls its shared memory volatile.
    return madvise(const_cast<void*>(region), region_bytes, advice) == 0 || errno != EFAULT;
}

int map_region(sqlite3_file* file, int index, int bytes, int may_extend, volatile void** region) {
    const int status = plain_methods.xShmMap(file, index, bytes, may_extend, region);
    if (*region == nullptr || is_backed(*region, may_extend != 0 && status == SQLITE_OK)) return status;
    *region = nullptr;
    return SQLITE_IOERR_SHMMAP;
}

// SQLite changes the index only under an exclusive lock.
int lock_index(sqlite3_file* file, int first, int count, int flags) {
    volatile void* region = nullptr;
    for (int index = 0; flags == (SQLITE_SHM_LOCK | SQLITE_SHM_EXCLUSIVE); ++index) {
        if (plain_methods.xShmMap(file, index, region_bytes, 0, &region) != SQLITE_OK || region == nullptr) break;
        // A reader that can't set a mark of its own shares another's.
        if (!is_backed(region, true)) return first >= first_readers_lock ? SQLITE_BUSY : SQLITE_IOERR_SHMLOCK;
    }
    return plain_methods.xShmLock(file, first, count, flags);
}

}  // namespace

void guard_mapped_index(sqlite3_file& database) {
    static const sqlite3_io_methods guarded = [&] {
        struct sigaction handler {};
        handler.sa_sigaction = on_bus_error;
        handler.sa_flags = SA_SIGINFO;
        sigaction(SIGBUS, &handler, &earlier_handler);

        sqlite3_io_methods methods = plain_methods = *database.pMethods;
        methods.xShmMap = map_region;
        methods.xShmLock = lock_index;
        methods.xShmUnmap = [](sqlite3_file* file, int /*deletes*/) { return plain_methods.xShmUnmap(file, 0); };
        return methods;
    }();
    database.pMethods = &guarded;
}

}  // namespace punctual::sql
