// The file is the credential, and then each record after its length. Signatures show any damage.
#include "node/service/stored_renewal.h"

#include <spdlog/spdlog.h>

#include "base/file.h"

namespace sidelink::node {
namespace {

constexpr const char* kName = "renewal";
constexpr uint8_t kFormat = 1;

}  // namespace

Result<> store_renewal(const std::filesystem::path& data, const wire::Credential& renewed,
                       const wire::Trust& trust) {
  Bytes bytes;
  ByteWriter out(bytes);
  out.put(kFormat);
  wire::put_granted(out, renewed);
  for (const Bytes& record : trust.key_records()) {
    out.put_varint(record.size());
    out.put_bytes(record);
  }
  return write_file_atomically(data / kName, std::string(bytes.begin(), bytes.end()));
}

Result<std::optional<wire::Credential>> load_renewal(const std::filesystem::path& data, wire::Trust& trust) {
  std::error_code error;
  if (data.empty() || (!std::filesystem::exists(data / kName, error) && !error)) return std::nullopt;
  const Result<std::string> content = read_file(data / kName);
  if (!content) return fail(content.error());
  ByteReader in(bytes_of(*content));
  if (in.get<uint8_t>() == kFormat) {
    const wire::Credential credential = wire::get_granted(in);
    while (in.ok() && in.remaining() > 0) trust.apply_revocations(in.get_bytes(in.get_varint()));
    if (in.ok()) return credential;
  }
  spdlog::warn("{} is damaged or from a newer release, and is passed over", (data / kName).string());
  return std::nullopt;
}

}  // namespace sidelink::node
