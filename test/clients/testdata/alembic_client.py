"""Creates tables with SQLAlchemy and changes them with Alembic, which must then find no difference."""
import os

import sqlalchemy as sa
from alembic.autogenerate import compare_metadata
from alembic.migration import MigrationContext
from alembic.operations import Operations

metadata = sa.MetaData()
sa.Table("suppliers", metadata, sa.Column("id", sa.Integer, primary_key=True), sa.Column("name", sa.String(40), unique=True, comment="shown"))
offers = sa.Table(
    "offers",
    metadata,
    sa.Column("id", sa.BigInteger, primary_key=True),
    sa.Column("supplier_id", sa.ForeignKey("suppliers.id", ondelete="CASCADE"), index=True),
    sa.Column("price", sa.Numeric(8, 2), nullable=False, server_default=sa.text("'1.50'")),
    sa.Column("state", sa.Enum("open", "closed"), server_default="open"),
    sa.Column("is_sold", sa.Boolean, server_default=sa.text("0")),
    sa.Column("details", sa.JSON),
    sa.Column("changed", sa.TIMESTAMP, nullable=False, server_default=sa.text("CURRENT_TIMESTAMP ON UPDATE CURRENT_TIMESTAMP")),
)
engine = sa.create_engine("mysql://{DB_USER}:{DB_PASSWORD}@{DB_HOST}:{DB_PORT}/{DB_NAME}".format(**os.environ))
with engine.begin() as connection:
    metadata.create_all(connection)
    context = MigrationContext.configure(connection, opts={"compare_type": True, "compare_server_default": True})
    offers.append_column(sa.Column("note", sa.Text))
    assert len(compare_metadata(context, metadata)) == 1, compare_metadata(context, metadata)
    Operations(context).add_column("offers", sa.Column("note", sa.Text))
    assert compare_metadata(context, metadata) == []
