# Behind a reverse proxy

**Paths.** The console used absolute URLs, so it worked only at the root. `X-Forwarded-Prefix` is not sent by most proxies, and a required flag would make the default wrong. All URLs and
redirects are now relative. They break if the page is opened without its final slash, which the gateway cannot see, so an inline script adds it. The content security policy permits that script by its hash.
Only a proxy that keeps its path needs `--path-prefix`.

**Statuses.** Go's server closes a connection whose request body is unread. A client that is still sending then gets a reset instead of the 401, 429 or 400, and a proxy reports 502.
Reading the body before the response would make a refused upload wait. So the gateway sends the whole response first, and then discards the body until the read timeout of 30 s.

**Idle connections.** The gateway closed them after 2 minutes. A load balancer that keeps them longer can send a request on one that is closing. The timeout is now 11 minutes.

It was tested with a small Node.js proxy and Chromium, not with a production proxy.
