# Build time

A release build of all 832 files took 146 core-minutes: five minutes on 32 cores. CI built four such configurations, and a
change of `catalog.proto` rebuilt more than half of the files. `-ftime-trace` showed that the time goes to headers, and to
the templates that they instantiate: Abseil's containers and the variant `Message`.

Processor seconds for one file:

| Compiler and precompiled header | `replica.cc` | `copy_evictor.cc` | `snapshot_tasks.cc` | `former_client_test.cc` |
| --- | --- | --- | --- | --- |
| GCC `-O2 -g1`, none | 11.6 | 20.0 | 23.0 | 26.7 |
| GCC `-O2`, the libraries | 6.5 | 14.1 | 19.4 | 17.5 |
| Clang `-O0`, none | 8.5 | 13.2 | 11.2 | 13.2 |
| Clang `-O1`, the libraries | 6.0 | 14.0 | 11.9 | 11.7 |
| **Clang `-O1`, also the layer's main header** | 3.7 | 5.8 | 5.7 | 4.0 |
| Clang `-O0`, also the layer's main header | 2.4 | 2.6 | 3.4 | 2.7 |

The first guess, one header of the libraries, gained less than half, because the instantiations are for this project's
types. So there are twelve headers, one for each layer. `-O1` keeps the simulator usable: all C++ tests take 8
core-minutes. The whole `dev` build takes about 57 core-minutes. Unity builds were not tried, since many files have the
same names in their anonymous namespaces.

The release preset keeps GCC and no precompiled header, so it still finds a missing `#include`.
