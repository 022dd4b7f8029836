/** The files of the order trail, as docs/order-trail.md describes them. */
package io.tidemark.trail.file;
