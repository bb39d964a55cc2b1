#pragma once

namespace steadydisk {

// Makes memcpy() use vector instructions on the processors where REP MOVSB has a slow case (glibc
// bug 30994). On Zen 3, OpenSSL's copies of its records otherwise cost more than the cipher. See
// journal/tls-cost.md.
//
// glibc reads GLIBC_TUNABLES only when a program starts, so this executes the same command again in
// this process. Call it before any side effect. It returns if the tunable is already set.
void restart_with_vector_memcpy();

}  // namespace steadydisk
