// A service worker that lets the page be reloaded after the demo has exited. The page stores the last replies.
/* eslint-env serviceworker */
"use strict";

self.addEventListener("fetch", (event) => {
  if (event.request.method !== "GET") return;
  event.respondWith(fetch(event.request).catch(async () => (await caches.match(event.request)) ?? Response.error()));
});
