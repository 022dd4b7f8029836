/** What an engine publishes: order reports, fills and marks. */
package io.tidemark.engine.feed;
