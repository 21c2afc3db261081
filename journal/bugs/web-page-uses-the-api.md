# A web page could use the API

**Found by.** The review of `3fb37f5`.

## How it showed

A page from the internet steered a window to `http://[::ffff:127.0.0.1]:7401/v1/events`, and used up the 1,024 keys that the node can follow.

## Cause

The node knows a page by `Origin` or `Sec-Fetch-Site`. A browser sends no `Origin` with a plain GET. It sends `Sec-Fetch-Site` only to addresses that it knows for loopback. The node took any IP address as the `Host`, and `0.0.0.0` and the mapped form reach it too.

## Fix

Without a token, the `Host` must be `localhost`, an address in 127.0.0.0/8, or `[::1]`.

The cost: a proxy in front of a loopback API must send such a `Host`. A browser that is too old to send `Sec-Fetch-Site` at all is still not recognised.

## Test

`test_a_web_page_can_neither_drive_nor_read_the_api` has four more hosts.
