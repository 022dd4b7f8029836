/** Plans, describes and lists the account limits and the order protections. */
package io.tidemark.control.limits;
