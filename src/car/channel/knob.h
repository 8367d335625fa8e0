// Study only.
#pragma once
#include <cstdlib>
#define KNOB(name, usual) ([] { static const double v = std::getenv("AIR_" #name) ? std::atof(std::getenv("AIR_" #name)) : (usual); return v; }())
