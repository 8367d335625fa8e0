#include "media/blocks/model.h"

namespace sidelink::media::blocks {
namespace {

std::string name() { return "/tmp/codec/pri/" + std::to_string(int(K(ID,0))); }
}  // namespace

thread_local const void* g_model;
static struct Counts { int n[sizeof(Model) / 2][2]; ~Counts() { if (!K(LEARN,0)) return; FILE* f = fopen(name().c_str(), "w");
  for (auto& c : n) { Chance p = std::clamp(65536 * (c[0] + 2.0) / (c[0] + c[1] + 4), 400., 65100.); fwrite(&p, 2, 1, f); } fclose(f); } } counts;
void count_bit(const Chance* c, bool bit) { size_t i = c - (const Chance*)g_model; if (i < sizeof(Model) / 2) ++counts.n[i][bit]; }
const Model& learnt_model() {
  static const Model model = [] {
    Chances chances;
    chances.fill(32768);
    if (FILE* f = K(LEARN,0) ? nullptr : fopen(name().c_str(), "r")) { if (fread(&chances, sizeof chances, 1, f) != 1) abort(); fclose(f); }
    return std::bit_cast<Model>(chances);
  }();
  return model;
}

}  // namespace sidelink::media::blocks
