#pragma once
#include <cstdlib>
#define TRIAL(name, usual) ([] { static const double v = getenv("AIR_" #name) ? atof(getenv("AIR_" #name)) : (usual); return v; }())
