#include "node/io/kept_note.h"

#include <spdlog/spdlog.h>

#include "base/file.h"
#include "node/io/ask_disk.h"

namespace sidelink::node {

KeptNote::~KeptNote() {
  if (writing_.valid()) writing_.wait_for(200ms);
}

std::optional<std::string> KeptNote::read() const {
  // Each stream that began would leave one more thread behind.
  if (!disk_questions().within(kDiskPatience)) return std::nullopt;
  const Result<std::string> unread = fail("the disk does not answer");
  const Result<std::string> text = ask_disk([path = file_] { return read_file(path, 100); }, unread);
  return text ? std::optional(*text) : std::nullopt;
}

bool KeptNote::write(std::string line, Instant now) try {
  static auto& writes = *new Overdue;  // of all notes, so that a hung disk holds one thread at most
  if (now - written_at_ < gap_ || writes.busy()) return false;
  written_at_ = now;
  writing_ = run_detached([file = file_, subject = subject_, line = std::move(line),
                           job = writes.begin("keeping a note")]() mutable {
    const Overdue::Job ending = std::move(job);
    if (const Result<> written = write_file_atomically(file, line); !written)
      spdlog::warn("cannot keep {}: {}", subject, written.error().message);
  });
  return true;
} catch (const std::system_error& error) {
  spdlog::warn("cannot keep {}: {}", subject_, error.what());
  return false;
}

}  // namespace sidelink::node
