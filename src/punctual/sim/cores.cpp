#include "punctual/sim/cores.hpp"

#include <sched.h>

#include <boost/interprocess/anonymous_shared_memory.hpp>

namespace punctual::sim {

std::size_t usable_cores() {
    cpu_set_t allowed;
    // The call fails only on a machine with more cores than the set has room for.
    return sched_getaffinity(0, sizeof allowed, &allowed) == 0 ? CPU_COUNT(&allowed) : CPU_SETSIZE;
}

Cores::Cores(std::size_t count)
    : memory_(boost::interprocess::anonymous_shared_memory(sizeof *free_)),
      free_(new (memory_.get_address()) boost::interprocess::interprocess_semaphore(static_cast<unsigned>(count))) {}

}  // namespace punctual::sim
