#include "node/relay/answered_file.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/bytes.h"
#include "base/file.h"
#include "relay/config.h"

namespace sidelink::node {
namespace {

constexpr const char* kName = "answered";
constexpr size_t kBytesMax = 2 * relay::kAnsweredMax * sizeof(uint64_t);

std::string encoded(std::span<const uint64_t> names) {
  Bytes bytes;
  ByteWriter out(bytes);
  for (const uint64_t name : names) out.put(name);
  return {bytes.begin(), bytes.end()};
}

}  // namespace

std::vector<uint64_t> load_answered(const std::filesystem::path& data) {
  const std::string content = read_file(data / kName, 2 * kBytesMax).value_or("");
  std::vector<uint64_t> names(content.size() / sizeof(uint64_t));
  ByteReader in(bytes_of(content));
  for (uint64_t& name : names) name = in.get<uint64_t>();
  return names;
}

Result<> add_answered(const std::filesystem::path& data, const std::vector<uint64_t>& names) {
  const std::filesystem::path path = data / kName;
  std::error_code missing;
  const uintmax_t size = std::filesystem::file_size(path, missing);
  if (missing || size > kBytesMax || size % sizeof(uint64_t) != 0) {
    std::vector<uint64_t> all = load_answered(data);
    all.insert(all.end(), names.begin(), names.end());
    return write_file_atomically(path,
                                 encoded(std::span(all).last(std::min(all.size(), relay::kAnsweredMax))));
  }
  const Descriptor file(open(path.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
  if (!file || !write_all(file.get(), encoded(names)) || fdatasync(file.get()) != 0)
    return fail("{}: {}", path.string(), last_error());
  return {};
}

}  // namespace sidelink::node
