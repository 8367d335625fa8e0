// Switches for trials, read from the environment. No release has them.
#pragma once
#include <cstdlib>
#define KNOB(name, usual) ([] { static const double value = getenv(#name) ? atof(getenv(#name)) : (usual); return value; }())
