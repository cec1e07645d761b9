/** What the public API passes to the implementation. */
package dev.currant.client.internal.config;
