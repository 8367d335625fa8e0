// The file is a hash of the rest, and the spare copies as the core encodes them.
#include "node/car/disk/spares_file.h"

#include <spdlog/spdlog.h>

#include "base/file.h"
#include "base/hash.h"

namespace sidelink::node {
namespace {

constexpr const char* kName = "spares";

}  // namespace

std::optional<Bytes> read_spares(const std::filesystem::path& folder) {
  const Result<std::string> content = read_file(folder / kName);
  if (!content) return errno == ENOENT ? std::optional(Bytes()) : std::nullopt;
  ByteReader in(bytes_of(*content));
  const auto hash = in.get<uint64_t>();
  const ByteView spares = in.get_rest();
  if (in.ok() && hash == content_hash(spares)) return Bytes(spares.begin(), spares.end());
  spdlog::warn("{} is damaged, and is begun anew; it had only spare copies of counts",
               (folder / kName).string());
  return Bytes();
}

Result<> write_spares(const std::filesystem::path& folder, ByteView spares) {
  Bytes bytes;
  ByteWriter out(bytes);
  out.put(content_hash(spares));
  out.put_bytes(spares);
  return write_file_atomically(folder / kName, std::string(bytes.begin(), bytes.end()));
}

}  // namespace sidelink::node
