# The HTTP server

## Problem

Every node serves metrics, health and the API, so the cost of the HTTP library is paid 204 times on one machine, out of
400 MB a process and 90 s for the whole start. The design named Javalin.

## Options

204 JVMs were started at once, each with one route, at most 16 pool threads and the nodes' JVM options
(`-XX:+UseSerialGC -Xms256m -Xmn32m -XX:CICompilerCount=2`), and each served one request. The figures are means per process
from `/proc`, for three alternating runs of a throw-away harness on 32 shared cores with JDK 17. The machine was busy with
other work, which inflates CPU time, so wall time is left out.

| Server | Start-up CPU, s | RSS, MB | Threads | Jars |
|---|---|---|---|---|
| A bare `ServerSocket`, as the control | 0.17, 0.18, 0.19 | 40 | 14 | |
| JDK `HttpServer` | 0.39, 0.41, 0.46 | 48 | 18 | |
| Javalin 7.3.0 on Jetty 12 | 1.90, 2.07, 2.30 | 98 | 19 | 7 MB |

## First decision

The JDK's server. Javalin would add 50 MB and 1.7 core-seconds to each process: 10 GB and 340 core-seconds in all. Threads
were expected to differ too, and did not once the pool was bounded.

The price is a router of about 100 lines, and limits that can be set only through system properties. The JDK's server also
reads request headers on a pool thread, so at first 16 slow connections could occupy the pool for 10 s. A larger pool would only
have raised that number. The first remedy gave each request a thread, and interrupted the oldest of 64 unauthenticated
ones, which closes its socket. Connections that send nothing never reach a thread, and the server offers no way to close them.

## Second decision

Those silent connections were the flaw. The JDK's server refuses new connections at its limit, so 300 idle ones without a token
disabled a node's API for 18 s, the kill switch included.

| Option | Verdict |
|---|---|
| A higher limit, or none | Moves the number, and at last exhausts the descriptors that the log needs |
| A shorter idle timeout | A client that reconnects still holds every slot |
| A proxy in front of the JDK's server | A second port and a copy of every byte |
| Jetty without Javalin | Can close connections, but Jetty was part of the start-up cost above. Not measured alone |
| Apache HttpCore's blocking server connection | Chosen: one jar that parses HTTP on a socket that we accept and can close |

Its start-up cost was not measured. `HttpListener` keeps two quotas of 256 connections, before and after a valid token. Closing
simply the oldest would let one member's token displace an operator, so each quota closes the oldest of the owner with the most.
A connection now holds a thread while it is idle, which the quotas bound.

## Metrics

Metrics use only the model and the text writer of the Prometheus client. The event loop keeps plain counters and copies
them when it is scraped, so the order path has no atomic operation, and the library is not loaded before the first scrape.
