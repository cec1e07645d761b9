/** What a session has seen of each shard, and the order of its bulk rows and single writes. */
package dev.currant.client.internal.session;
