// A service worker that lets the page be reloaded after the demo has exited. The page stores the last replies.
/* eslint-env serviceworker */
"use strict";

// A later demo on the same port does not have an earlier one's report.
async function answer(request) {
  const reply = await fetch(request).catch(() => Response.error());
  return reply.ok ? reply : (await caches.match(request)) ?? reply;
}

self.addEventListener("fetch", (event) => {
  if (event.request.method === "GET") event.respondWith(answer(event.request));
});
