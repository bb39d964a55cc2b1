# TLS
