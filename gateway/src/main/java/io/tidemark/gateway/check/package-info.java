/** The admission of new orders and replaces. */
package io.tidemark.gateway.check;
