/** The order books. */
package io.tidemark.engine.book;
