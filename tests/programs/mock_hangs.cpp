// Preloaded into a car, this stands for a disk and a name server that have stopped answering. MOCK_HANGS
// names a folder. Each sync waits while it has a file `disk`, and each search for a name while it has
// `names`. While it has `reads`, so does each opening of a file in a folder `data`.
// A file `misread` makes the next opening of a stored renewal fail. A file `stall` holds an output up for 100
// ms, just as it hands a picture to the kernel.
#include <dlfcn.h>
#include <fcntl.h>
#include <netdb.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>
#include <cstdarg>
#include <cstdint>
#include <cstdlib>
#include <string>

namespace {

template <typename Function>
Function* after_hang(const char* trigger, const char* name) {
  const char* folder = std::getenv("MOCK_HANGS");  // NOLINT(concurrency-mt-unsafe): nothing sets it
  while (folder != nullptr && access((std::string(folder) + "/" + trigger).c_str(), F_OK) == 0)
    usleep(10'000);
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

// True once for each such file, which it removes.
bool take(const char* trigger) {
  const char* folder = std::getenv("MOCK_HANGS");  // NOLINT(concurrency-mt-unsafe): nothing sets it
  return folder != nullptr && unlink((std::string(folder) + "/" + trigger).c_str()) == 0;
}

void stall() {
  if (take("stall")) usleep(100'000);
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's names are reserved
extern "C" int fsync(int file) { return after_hang<int(int)>("disk", "fsync")(file); }
extern "C" int fdatasync(int file) { return after_hang<int(int)>("disk", "fdatasync")(file); }
extern "C" int open(const char* path, int flags,
                    ...) {  // NOLINT(cert-dcl50-cpp): the C library's is variadic
  va_list rest;
  va_start(rest, flags);
  const mode_t mode = (flags & O_CREAT) != 0 ? va_arg(rest, mode_t) : 0;
  va_end(rest);
  if (std::string_view(path).ends_with("/renewal") && take("misread")) {
    errno = EIO;
    return -1;
  }
  const bool kept = std::string_view(path).find("/data/") != std::string_view::npos;
  return after_hang<decltype(open)>(kept ? "reads" : "nothing", "open")(path, flags, mode);
}
extern "C" ssize_t vmsplice(int pipe, const iovec* parts, size_t count, unsigned flags) {
  stall();
  return after_hang<decltype(vmsplice)>("nothing", "vmsplice")(pipe, parts, count, flags);
}
extern "C" int sendmmsg(int socket, mmsghdr* messages, unsigned count, int flags) {
  const auto* first = static_cast<const uint8_t*>(messages->msg_hdr.msg_iov->iov_base);
  if (first[0] == 0x80 && (first[1] & 0x7f) == 96) stall();  // RTP
  return after_hang<decltype(sendmmsg)>("nothing", "sendmmsg")(socket, messages, count, flags);
}
extern "C" ssize_t sendmsg(int socket, const msghdr* message, int flags) {
  int type = 0;
  socklen_t size = sizeof type;
  if (getsockopt(socket, SOL_SOCKET, SO_TYPE, &type, &size) == 0 && type == SOCK_SEQPACKET)
    stall();  // a slot
  return after_hang<decltype(sendmsg)>("nothing", "sendmsg")(socket, message, flags);
}
extern "C" int getaddrinfo(const char* host, const char* port, const addrinfo* hints, addrinfo** found) {
  return after_hang<decltype(getaddrinfo)>("names", "getaddrinfo")(host, port, hints, found);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
