# An expired certificate resumed its TLS session

## Who found it

An independent tester (a model) of the API.

## How it showed

A gRPC client with a session cache made new connections after its certificate had expired.

## Cause

A resumed session verifies no certificate, and gRPC issues tickets by default.

## Fix

The API daemon issues no ticket and keeps no session cache. Checking the expiry at each call was rejected: a
client that has renewed its files keeps its old connection, and would fail.

## Test

`test_expired_certificate_cannot_resume_an_api_session`.

## Cost

Each new API connection makes a full handshake.
