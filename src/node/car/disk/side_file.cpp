// The file is a hash of the rest, and the content as the core encodes it.
#include "node/car/disk/side_file.h"

#include <spdlog/spdlog.h>

#include "base/file.h"
#include "base/hash.h"

namespace sidelink::node {

std::optional<Bytes> SideFile::read_once(const std::filesystem::path& folder) {
  if (read_) return {};
  const Result<std::string> file = read_file(folder / name_);
  read_ = file || errno == ENOENT;
  if (!file) return read_ ? std::optional(Bytes()) : std::nullopt;
  ByteReader in(bytes_of(*file));
  const auto hash = in.get<uint64_t>();
  const ByteView content = in.get_rest();
  if (in.ok() && hash == content_hash(content)) return Bytes(content.begin(), content.end());
  spdlog::warn("{} is damaged, and is begun anew; it had only spare copies of counts",
               (folder / name_).string());
  return Bytes();
}

Result<> SideFile::write(const std::filesystem::path& folder, std::optional<Bytes> content) {
  if (content) unwritten_ = std::move(content);
  if (!unwritten_) return {};
  Bytes bytes;
  ByteWriter out(bytes);
  out.put(content_hash(*unwritten_));
  out.put_bytes(*unwritten_);
  return write_file_atomically(folder / name_, std::string(bytes.begin(), bytes.end())).map([&] {
    unwritten_.reset();
  });
}

}  // namespace sidelink::node
