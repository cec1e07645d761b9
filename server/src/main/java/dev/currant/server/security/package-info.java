/** Authentication and encryption among nodes, and the client password. See docs/security.md. */
package dev.currant.server.security;
