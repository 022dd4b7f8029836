/** The exact close reserve, by which the audit judges false rejects. A gateway freezes an upper bound of it. */
package io.tidemark.audit.reserve;
