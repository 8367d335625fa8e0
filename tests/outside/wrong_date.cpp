// Preloaded into a car or a relay, this gives that one process a wrong wall clock, which Linux cannot.
// WRONG_DATE names a file that holds a Spell, and the file may be rewritten while the process runs.

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <unistd.h>

#include <cstdlib>
#include <cstring>
#include <ctime>
#include <span>

namespace {

// Between those true Unix times the clock is `ahead` seconds fast.
struct Spell {
  time_t from;
  time_t until;
  time_t ahead;
};

const volatile Spell& map_spell() {
  const char* path = std::getenv("WRONG_DATE");  // NOLINT(concurrency-mt-unsafe): nothing sets it
  if (path == nullptr) std::abort();
  const int file = open(path, O_RDONLY | O_CLOEXEC);
  void* spell = mmap(nullptr, sizeof(Spell), PROT_READ, MAP_SHARED, file, 0);
  if (spell == MAP_FAILED) std::abort();
  close(file);
  return *static_cast<Spell*>(spell);
}

time_t wrong(time_t truth) {
  static const volatile Spell& spell = map_spell();
  return truth >= spell.from && truth < spell.until ? truth + spell.ahead : truth;
}

// The kernel's stamps of arrival are on the wall clock too. Both kinds begin with the seconds.
void restamp(msghdr& message) {
  for (cmsghdr* note = CMSG_FIRSTHDR(&message); note != nullptr; note = CMSG_NXTHDR(&message, note)) {
    if (note->cmsg_level != SOL_SOCKET) continue;
    if (note->cmsg_type != SCM_TIMESTAMPNS && note->cmsg_type != SCM_TIMESTAMP) continue;
    time_t seconds = 0;
    std::memcpy(&seconds, CMSG_DATA(note), sizeof seconds);
    seconds = wrong(seconds);
    std::memcpy(CMSG_DATA(note), &seconds, sizeof seconds);
  }
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's names are reserved
extern "C" int clock_gettime(clockid_t clock, timespec* now) noexcept {
  const auto result = static_cast<int>(syscall(SYS_clock_gettime, clock, now));
  if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE))
    now->tv_sec = wrong(now->tv_sec);
  return result;
}

extern "C" int gettimeofday(timeval* now, void* zone) noexcept {
  const auto result = static_cast<int>(syscall(SYS_gettimeofday, now, zone));
  now->tv_sec = wrong(now->tv_sec);
  return result;
}

extern "C" time_t time(time_t* copy) noexcept {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  if (copy != nullptr) *copy = now.tv_sec;
  return now.tv_sec;
}

extern "C" int recvmmsg(int socket, mmsghdr* messages, unsigned room, int flags, timespec* timeout) {
  const auto count = static_cast<int>(syscall(SYS_recvmmsg, socket, messages, room, flags, timeout));
  if (count <= 0) return count;
  for (mmsghdr& message : std::span(messages, static_cast<size_t>(count))) restamp(message.msg_hdr);
  return count;
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
