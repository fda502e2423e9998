"""Reflects a table with confidential columns and hidden rows, and uses it through SQLAlchemy's ORM."""
import os
import warnings
from decimal import Decimal

import sqlalchemy as sa
from sqlalchemy.ext.automap import automap_base
from sqlalchemy.orm import Session

engine = sa.create_engine("mysql://{DB_USER}:{DB_PASSWORD}@{DB_HOST}:{DB_PORT}/{DB_NAME}".format(**os.environ))
base = automap_base()
with warnings.catch_warnings():
    warnings.simplefilter("error", sa.exc.SAWarning)
    base.prepare(autoload_with=engine)
Deal = base.classes.deals
assert Deal.__table__.columns.keys() == ["id", "seller", "price", "terms"], Deal.__table__.columns.keys()
with Session(engine) as session:
    session.add_all(Deal(seller="party1", price=price, terms={"days": 30}) for price in (Decimal("10.50"), 20))
    session.commit()
    lowest = session.query(Deal).filter(Deal.terms["days"].as_integer() == 30).order_by(Deal.price).with_for_update().first()
    lowest.price += 1
    session.commit()
    assert session.query(sa.func.count(), sa.func.sum(Deal.price)).one() == (2, Decimal("31.50"))
    assert session.query(Deal).filter(Deal.price > 15).delete(synchronize_session="fetch") == 1
    session.commit()
    assert [deal.price for deal in session.query(Deal)] == [Decimal("11.50")]
