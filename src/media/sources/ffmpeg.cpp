#include "media/sources/ffmpeg.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <cstdio>
#include <cstring>

namespace sidelink::media {
namespace {

constexpr Duration kStopCheckEvery = 50ms;

// Gives 0 or an errno value.
int spawn(pid_t& process, std::vector<std::string> words, int data, int messages) {
  std::vector<char*> arguments;
  arguments.reserve(words.size() + 1);
  for (std::string& word : words) arguments.push_back(word.data());
  arguments.push_back(nullptr);

  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_adddup2(&files, data, STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&files, data, STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&files, messages, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  // A process group of its own keeps Ctrl-C from ending it before we have finished with it. It still ends
  // with us, when its input or output closes.
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGMASK);
  const int error = posix_spawnp(&process, arguments[0], &files, &attributes, arguments.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  return error;
}

}  // namespace

Result<std::unique_ptr<Ffmpeg>> Ffmpeg::start(const std::vector<std::string>& arguments,
                                              std::stop_token stop) {
  // A socket, unlike a pipe, can be written without the risk of SIGPIPE. Messages are read only after a
  // failure, so their pipe drops what does not fit.
  std::array<int, 2> data{-1, -1};
  std::array<int, 2> messages{-1, -1};
  const bool connected = socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, data.data()) == 0 &&
                         pipe2(messages.data(), O_CLOEXEC | O_NONBLOCK) == 0;
  int error = connected ? 0 : errno;
  std::unique_ptr<Ffmpeg> ffmpeg(new Ffmpeg(data[0], messages[0]));
  ffmpeg->stop_ = std::move(stop);
  std::vector<std::string> words{"ffmpeg", "-nostdin", "-hide_banner", "-loglevel", "error"};
  words.insert(words.end(), arguments.begin(), arguments.end());
  if (connected) error = spawn(ffmpeg->process_, std::move(words), data[1], messages[1]);
  close(data[1]);
  close(messages[1]);
  if (error == ENOENT) return fail("the ffmpeg command is not installed");
  if (error != 0) return fail("cannot start ffmpeg: {}", std::strerror(error));
  return ffmpeg;
}

Ffmpeg::~Ffmpeg() {
  kill();
  close(data_);
  close(messages_);
}

bool Ffmpeg::readable(Duration wait) const {
  pollfd watched{.fd = data_, .events = POLLIN};
  int ready = 0;
  do {
    ready = poll(&watched, 1, static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(wait).count()));
  } while (ready < 0 && errno == EINTR);
  return ready > 0;
}

Result<> Ffmpeg::read(std::span<uint8_t> out, Duration patience) {
  while (!out.empty()) {
    for (Duration waited{}; stop_.stop_requested() || !readable(kStopCheckEvery); waited += kStopCheckEvery) {
      if (stop_.stop_requested()) return fail(failure("stopped"));
      if (waited >= patience)
        return fail(failure(fmt::format("nothing came for {} s", to_seconds(patience))));
    }
    const ssize_t count = recv(data_, out.data(), out.size(), MSG_DONTWAIT);
    if (count <= 0) return fail(failure("it has no more pictures"));
    out = out.subspan(count);
  }
  return {};
}

Result<std::string> Ffmpeg::read_line(Duration patience) {
  std::string line;
  for (uint8_t byte = 0; byte != '\n'; line += static_cast<char>(byte))
    if (Result<> done = read({&byte, 1}, patience); !done) return fail(done.error());
  return line;
}

Result<> Ffmpeg::write(ByteView bytes, Duration patience) {
  for (Duration waited{}; !bytes.empty();) {
    const ssize_t count = send(data_, bytes.data(), bytes.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
    if (count >= 0) {
      bytes = bytes.subspan(count);
      waited = {};
      continue;
    }
    if ((errno != EAGAIN && errno != EINTR) || waited >= patience || stop_.stop_requested())
      return fail(failure("ffmpeg stopped reading"));
    pollfd watched{.fd = data_, .events = POLLOUT};
    if (poll(&watched, 1, kStopCheckEvery / 1ms) == 0) waited += kStopCheckEvery;
  }
  return {};
}

Result<> Ffmpeg::finish() {
  shutdown(data_, SHUT_WR);
  if (!wait_for_exit()) return fail(failure("ffmpeg failed"));
  return {};
}

bool Ffmpeg::wait_for_exit() {
  if (process_ == 0) return false;
  int status = 0;
  while (waitpid(process_, &status, 0) < 0 && errno == EINTR) {
  }
  process_ = 0;
  return status == 0;
}

void Ffmpeg::kill() {
  if (process_ != 0) ::kill(process_, SIGKILL);
  wait_for_exit();
}

Error Ffmpeg::failure(std::string_view otherwise) {
  const std::scoped_lock lock(failing_);
  if (!cause_.empty()) return {cause_};
  kill();
  std::string said(400, '\0');
  said.resize(std::max<ssize_t>(::read(messages_, said.data(), said.size()), 0));
  said.erase(said.find_last_not_of('\n') + 1);
  std::ranges::replace(said, '\n', ' ');
  cause_ = said.empty() ? std::string(otherwise) : "ffmpeg says: " + said;
  return {cause_};
}

std::vector<std::string> y4m_output(PictureSize most, std::string_view filters) {
  const std::string scale = fmt::format("min(min(iw,{})/(iw*sar),min(ih,{})/ih)", most.width, most.height);
  const std::string chain = fmt::format(
      "{0}scale='trunc(round(iw*sar*{1})/2)*2':'trunc(round(ih*{1})/"
      "2)*2':out_range=tv,setsar=1,format=yuv420p",
      filters, scale);
  return {"-map", "0:v:0",          "-vf", chain, "-fps_mode",    "passthrough", "-threads",
          "1",    "-flush_packets", "1",   "-f",  "yuv4mpegpipe", "pipe:1"};
}

Result<PictureSize> parse_y4m_header(const std::string& line) {
  PictureSize size;
  if (std::sscanf(line.c_str(), "YUV4MPEG2 W%5d H%5d", &size.width, &size.height) != 2)
    return fail("ffmpeg's output was not understood");
  return check_size(size).map([&] { return size; });
}

}  // namespace sidelink::media
